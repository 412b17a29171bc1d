"""Revisions only go forward, and the rules of released versions never change."""

from dataclasses import asdict

import pytest

from roundledger.protocol import rules
from roundledger.protocol.encoding import NamedRecord, decode_canonical, encode
from roundledger.protocol.entries import ActivateRevision
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.manifest import Policy, PolicyV2
from tests.ledger.script import LedgerScript


@pytest.mark.parametrize(
    ("released", "expected_count"),
    [(rules.VERSION_1, 2), (rules.VERSION_2, 10), (rules.REVISION_1, 18), (rules.REVISION_2, 27)],
)
def test_released_rules_gain_no_property(released, expected_count):
    assert sum(asdict(released).values()) == expected_count


@pytest.mark.parametrize(
    ("policy", "revisions", "expected_effects", "expected_rules"),
    [
        (PolicyV2(), [1, 1, 2, 2], [True, False, True, False], rules.REVISION_2),
        (PolicyV2(), [2, 1], [True, False], rules.REVISION_2),
        (PolicyV2(), [2, 3, 3, 2], [True, True, False, False], rules.REVISION_3),
        (Policy(), [1, 2], [False, False], rules.VERSION_1),
    ],
)
def test_revisions_only_go_forward(policy, revisions, expected_effects, expected_rules):
    script = LedgerScript(defaults=policy)
    outcomes = [script.append(ActivateRevision(number)) for number in revisions]
    assert [outcome.rejection is None for outcome in outcomes] == expected_effects
    assert script.state.rules is expected_rules


def test_added_field_changes_no_earlier_encoding():
    class Released(NamedRecord, frozen=True, kw_only=True):
        count: int

    class Extended(NamedRecord, frozen=True, kw_only=True):
        added: tuple[int, ...] = ()
        count: int

    assert decode_canonical(encode(Released(count=1)), Extended) == Extended(count=1)
    with pytest.raises(DecodingError):
        decode_canonical(encode(Extended(added=(1,), count=1)), Released)
