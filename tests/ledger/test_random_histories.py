"""Random interleavings of rounds, audits, disputes and convictions."""

import random

import pytest

from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.ledger.conditions import find_open_blocker
from roundledger.ledger.state import create_state, decode_state, encode_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol import entries
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.manifest import Coverage
from tests.ledger.script import LedgerScript, compute_result

HOST_COUNT = 8
CHEATERS = (0, 1)
FALSE_CHALLENGER = 5
LAST_ROUND = 10


def advance_round(script, generator):
    state, round_ = script.state, script.state.open_round
    if round_ is None:
        if find_open_blocker(state) is None:
            script.open_round()
        return
    fakes = [host for host in CHEATERS if round_.round_number > 2 + 3 * host]
    script.accept_hosts(generator.sample(range(HOST_COUNT), 5), fakes)
    for appointment in script.appoint_substitutes([2, 3]):
        header = script.build_header(appointment.host_index, "honest", appointment.substitute_index)
        script.apply(entries.Accept((header,)))
    if not round_.list_unfilled_hosts() and generator.random() < 0.6:
        script.close_round(sorted(round_.host_indexes)[-1:])


def run_audits(script, generator):
    script.reveal_beacon()
    script.assign_audits(capacity=2)
    for task in list_referee_audits(script.state)[:1]:
        script.reexecute_header(task.header)
    if audits := [audit for audit in script.state.audits.pending.values() if audit.assignees]:
        audit = generator.choice(audits)
        header = audit.signed_header
        if get_claimed_result(header.body) == compute_result(header.body.slot):
            script.pass_audit(audit)
        else:
            command = script.build_challenge(audit.assignees[-1], header)
            if script.append(entries.ConfirmChallenge(command.challenge)).rejection:
                script.append(command)
        if generator.random() < 0.03:
            script.append(script.build_challenge(FALSE_CHALLENGER, header, "false"))


def settle_dispute(script, generator):
    if script.state.disputes and generator.random() < 0.3:
        header = generator.choice(script.state.disputes).challenge.body.header
        is_fake = get_claimed_result(header.body) != compute_result(header.body.slot)
        if not is_fake or script.append(script.build_proved_verdict(header)).rejection:
            script.reexecute_header(header)


def finalize_rounds(script, _generator):
    rounds = list(script.state.rounds.values())
    script.finalize_ready_rounds()
    for round_ in rounds[: len(rounds) - len(script.state.rounds)]:
        for contribution in round_.contributions.values():
            header = contribution.header
            assert header.slot.host_index not in script.state.convictions
            if get_claimed_result(header) != compute_result(header.slot):
                script.final_fakes.append(header)


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("coverage", list(Coverage))
def test_random_history_completes_and_survives_a_restart_after_each_entry(coverage, seed):
    generator = random.Random(seed)
    audit = {"coverage": coverage, "screen_count": 1, "repeat_ppm": 300_000}
    script = LedgerScript(
        HOST_COUNT,
        auditors=(FALSE_CHALLENGER, 6, 20),
        audit=audit | {"best_effort": seed % 2 == 0},
        last_round=LAST_ROUND,
        history_bound=5,
    )
    script.final_fakes = []
    actions = (advance_round, run_audits, run_audits, settle_dispute, finalize_rounds)
    for _ in range(3000):
        script.time_ms += generator.randrange(100)
        generator.choice(actions)(script, generator)

    assert script.state.final_round == LAST_ROUND
    assert script.state.convictions.keys() <= {*CHEATERS, FALSE_CHALLENGER}
    if coverage is Coverage.LATEST:
        assert script.final_fakes == []
    restarted = create_state(script.keyed_run.run)
    for encoded_entry in script.encoded_entries:
        apply_entry(restarted, encoded_entry)
        restarted = decode_state(encode_state(restarted))
    assert restarted == script.state
