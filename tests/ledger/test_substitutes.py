"""Coverage of substituted slots, and of the own slots of their executor."""

from collections import Counter

import pytest

from roundledger.planning.audits.version1 import plan_audits
from roundledger.protocol import entries
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.manifest import Coverage
from tests.ledger.script import AUDITORS, LedgerScript, compute_result

HOST_COUNT = 60
OFFENDER, SUBSTITUTE = 0, 1
LAST_ROUND = 5


def build_rolled_back_script(coverage):
    """Return a ledger in which round 1 is committed and the others await their re-derivation."""
    audit = {"coverage": coverage, "coverage_rounds": LAST_ROUND, "sample_ppm": 0}
    script = LedgerScript(HOST_COUNT, audit=audit, last_round=LAST_ROUND)
    # Without a slot in the kept round, `SUBSTITUTE` has no honest own slot for a block to draw.
    script.run_rounds(hosts=sorted(set(range(HOST_COUNT)) - {SUBSTITUTE}))
    script.run_rounds(LAST_ROUND - 1)
    script.convict_participant(OFFENDER)
    script.run_rounds()
    return script


def rederive_round(script, variants, own_variant="honest"):
    """`SUBSTITUTE` fills one slot for each of `variants`. Its own slot is accepted first."""
    round_ = script.open_round()
    script.apply(entries.Accept((script.build_header(SUBSTITUTE, own_variant),)))
    for host_index, variant in enumerate(variants, start=SUBSTITUTE + 1):
        appointment = entries.Appointment(host_index, SUBSTITUTE)
        script.apply(entries.AppointSubstitutes(round_.open_index, (appointment,)))
        script.apply(entries.Accept((script.build_header(host_index, variant, SUBSTITUTE),)))
    script.accept_hosts(round_.list_unfilled_hosts())
    script.close_round()


def finalize_until_fake_is_audited(script):
    """Pass only honest work, and return the last round that can become final."""
    script.time_ms += script.state.policy.window_ms
    for _ in range(3 * LAST_ROUND):
        script.reveal_beacon()
        script.assign_audits()
        for audit in list(script.state.audits.pending.values()):
            header = audit.signed_header.body
            if get_claimed_result(header) == compute_result(header.slot):
                script.pass_audit(audit)
        script.finalize_ready_rounds()
    return script.state.final_round


@pytest.mark.parametrize("coverage", list(Coverage))
@pytest.mark.parametrize("first_fake_round", [2, 4])
def test_substitute_that_keeps_faking_only_the_slots_of_others_finalizes_none(
    coverage, first_fake_round
):
    script = build_rolled_back_script(coverage)
    for round_number in range(2, LAST_ROUND):
        rederive_round(script, ["fake" if round_number >= first_fake_round else "honest"])
    rederive_round(script, [])
    assert finalize_until_fake_is_audited(script) < first_fake_round


@pytest.mark.parametrize("coverage", [Coverage.LATEST, Coverage.BLOCK])
def test_honest_substitution_covers_no_own_fake(coverage):
    script = build_rolled_back_script(coverage)
    for _ in range(2, LAST_ROUND + 1):
        rederive_round(script, ["honest"] * 20, own_variant="fake")
    assert finalize_until_fake_is_audited(script) == 1


@pytest.mark.parametrize("coverage", list(Coverage))
@pytest.mark.parametrize("fake_index", range(3))
def test_each_of_several_substituted_slots_in_a_round_is_audited(coverage, fake_index):
    script = build_rolled_back_script(coverage)
    rederive_round(script, ["fake" if index == fake_index else "honest" for index in range(3)])
    for _ in range(3, LAST_ROUND + 1):
        rederive_round(script, ["honest"])
    assert finalize_until_fake_is_audited(script) == 1


@pytest.mark.parametrize("coverage", list(Coverage))
def test_one_audit_covers_a_substitute_with_one_slot_per_round(coverage):
    script = build_rolled_back_script(coverage)
    for _ in range(2, LAST_ROUND + 1):
        rederive_round(script, ["honest"])
    assert finalize_until_fake_is_audited(script) == LAST_ROUND
    slots = [final_round.contributions[1] for final_round in script.final_rounds[1:]]
    assert [(item.executor_index, item.is_reexecuted) for item in slots] == [
        *[(SUBSTITUTE, False)] * 3,
        (SUBSTITUTE, True),
    ]


def test_free_capacity_attracts_no_audits_of_substituted_slots():
    script = build_rolled_back_script(Coverage.LATEST)
    rederive_round(script, ["honest"] * (HOST_COUNT - 2))
    capacities = dict(zip(AUDITORS, (1, 1, 200), strict=True))
    script.apply(plan_audits(script.state, script.time_ms, capacities))
    counts = Counter(audit.assignees[0] for audit in script.state.audits.pending.values())
    assert all(counts[index] > 10 for index in AUDITORS)
