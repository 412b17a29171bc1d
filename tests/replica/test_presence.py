"""Packed presences, and their expiry."""

import pytest

from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY, Presence
from roundledger.protocol.encoding import MAX_INTEGER, decode, encode
from roundledger.server.replica.peer_api import LivenessReport
from roundledger.server.replica.presence import RecentPresences, pack_presence, unpack_presence


@pytest.mark.parametrize(
    "presence", [Presence(0, 0, False), Presence(MAX_INTEGER, MAX_AUDIT_CAPACITY, True)]
)
def test_presence_survives_a_report(presence):
    report = decode(encode(LivenessReport((pack_presence(presence),), ())), LivenessReport)
    assert list(map(unpack_presence, report.presences)) == [presence]


def test_presence_is_new_once_and_expires_after_its_latest_report():
    auditor, substitute = map(pack_presence, [Presence(7, 4, False), Presence(3, 0, True)])
    recent = RecentPresences(timeout_ms=100)
    assert recent.add_presences([auditor, substitute, auditor], 0) == [auditor, substitute]
    assert list(recent.iterate_auditors()) == [7] and list(recent.iterate_substitutes()) == [3]
    assert recent.add_presences([auditor], 60) == recent.remove_expired(99) == []
    assert recent.remove_expired(100) == [substitute] and recent.list_indexes() == {7}
    assert recent.remove_expired(159) == [] and recent.remove_expired(160) == [auditor]
