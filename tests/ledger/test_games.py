"""The ledger's rules for a game that outlasts its verdict."""

from msgspec.structs import replace

from roundledger.ledger.duties import list_dispute_tasks
from roundledger.ledger.state import decode_state, encode_state
from roundledger.protocol.entries import ActivateRevision
from roundledger.protocol.games import (
    GameOutcome,
    GameResult,
    GameSummary,
    OpenLateGame,
    RecordGame,
)
from tests.audits.script import AuditScript

GAME_FIELDS = {"log_index", "chain_digest", "open_games", "game_indexes", "convictions"}


def create_script(revision=3):
    """Return it with the fake of host 0, and the auditor to whom that is assigned."""
    script = AuditScript(2, 4)
    script.apply(ActivateRevision(revision))
    script.run_rounds(fakes=[0])
    auditor_index, *_ = script.get_audit(1, 0).assignments
    return script, script.get_header(1, 0), auditor_index


def build_result(script, header, verdict_index):
    proofs = script.build_proved_verdict(header).verdict.fraud_proofs
    summary = GameSummary(
        operation_name="operation", outcome=GameOutcome.PROVED, party_indexes=(0,)
    )
    return GameResult(fraud_proofs=proofs, summary=summary, verdict_index=verdict_index)


def test_result_changes_only_the_operation_name():
    script, header, auditor_index = create_script()
    script.apply(script.build_challenge(auditor_index, header))
    script.reexecute_header(header)
    state, before = script.state, decode_state(encode_state(script.state))
    assert [task.has_verdict for task in list_dispute_tasks(state, auditor_index)] == [True]
    result = build_result(script, header, state.log_index)
    foreign = build_result(script, script.get_header(1, 1), state.log_index)
    script.expect_rejection(RecordGame(foreign), "not of this game")
    script.expect_rejection(RecordGame(replace(result, fraud_proofs=())), "contradict")
    script.apply(RecordGame(result))
    assert state.convictions == {0: replace(before.convictions[0], operation_name="operation")}
    assert not list_dispute_tasks(state, auditor_index)
    restored = replace(state, **{name: getattr(before, name) for name in GAME_FIELDS})
    assert encode_state(restored) == encode_state(before)
    script.expect_rejection(RecordGame(result), "has no open game")


def test_only_an_assigned_auditor_with_the_true_result_opens_a_late_game():
    script, header, auditor_index = create_script()
    other_index = min(script.state.active_auditors - script.get_audit(1, 0).assignments.keys())
    script.reexecute_header(header)
    for index, variant in (other_index, "honest"), (auditor_index, "other"):
        challenge = script.build_challenge(index, header, variant).challenge
        script.expect_rejection(OpenLateGame(challenge), "awaits the challenge")
    command = OpenLateGame(script.build_challenge(auditor_index, header).challenge)
    script.apply(command)
    assert (len(script.state.open_games), script.state.disputes) == (1, [])
    script.expect_rejection(command, "awaits the challenge")


def test_revision_2_keeps_no_game():
    script, header, auditor_index = create_script(revision=2)
    script.apply(script.build_challenge(auditor_index, header))
    script.reexecute_header(header)
    assert not list_dispute_tasks(script.state, auditor_index)
