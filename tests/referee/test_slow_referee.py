"""A referee that needs longer than a round's way to finality still ends trials and reports."""

from roundledger.harness.behaviors import CorruptOperation
from roundledger.protocol.probation import RequestTrial
from roundledger.verify.replaying.replay import replay_export
from tests.referee.test_incidents import HONEST_COUNT, Incident


def test_key_on_probation_returns_after_one_slow_trial(tmp_path):
    incident = Incident(faulty_count=1, check_rounds=8, last_round=40)
    incident.run((CorruptOperation(first_round=2, last_round=2),), tmp_path)
    contributions = incident.cluster.observer.final_rounds[-1].contributions
    assert HONEST_COUNT in [item.host_index for item in contributions]
    assert incident.counts[RequestTrial] == 1
    assert not replay_export(tmp_path).advisories
