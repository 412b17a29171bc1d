"""The games that continue after their verdicts. No other rule reads them, so they hold nothing."""

from collections.abc import Sequence

from msgspec.structs import replace

from roundledger.protocol.audits import Challenge
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.games import GameOutcome, GameResult
from roundledger.protocol.history import Conviction
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.signatures import Signed
from tests.oracle.frozen.state import (
    Dispute,
    LedgerState,
    OpenGame,
    RejectedCommandError,
    UnchallengedFake,
)


def continue_game(state: LedgerState, verdict: Verdict, convictions: Sequence[Conviction]) -> None:
    """Keep the game of the first dispute with a convicted party, unless `verdict` has its proofs.

    Call before the verdict closes the header's disputes and audits.
    """
    if verdict.fraud_proofs or not (verdict.reexecution and state.rules.continues_games):
        return
    header, indexes = verdict.header.body, [item.participant_index for item in convictions]
    for dispute in state.list_disputes(header):
        if convicted := tuple(index for index in indexes if index in dispute.party_indexes):
            state.open_games.append(OpenGame(state.log_index, dispute, convicted))
            return
    contribution = state.find_contribution(header) if header.executor_index in indexes else None
    if contribution and (audit := state.audits.find_audit(contribution.contribution_id)):
        state.unchallenged_fakes[header.executor_index] = UnchallengedFake(
            state.log_index,
            header,
            state.get_stripe_weights(header),
            verdict.reexecution,
            tuple(audit.assignments),
        )


def find_unchallenged_fake(state: LedgerState, challenge: Challenge) -> UnchallengedFake | None:
    """Return the fake about which `challenge` can still open a game."""
    header = challenge.header.body
    fake = state.unchallenged_fakes.get(header.executor_index)
    if fake and (fake.header, fake.true_result) == (header, challenge.result):
        return fake if challenge.challenger_index in fake.auditor_indexes else None
    return None


def open_late_game(state: LedgerState, challenge: Signed[Challenge]) -> None:
    if (fake := find_unchallenged_fake(state, challenge.body)) is None:
        raise RejectedCommandError("no verdict on this header awaits the challenge")
    del state.unchallenged_fakes[fake.header.executor_index]
    dispute = Dispute(
        open_index=state.log_index,
        challenge=challenge,
        stripe_weights=fake.stripe_weights,
        is_assigned=True,
        is_final=False,
        auditor_indexes=(),
        unconfirmed_challenges=(),
        last_held_round=RoundNumber(0),
    )
    state.open_games.append(OpenGame(fake.verdict_index, dispute, (fake.header.executor_index,)))


def list_open_games(state: LedgerState) -> list[OpenGame]:
    return [] if state.is_retired else state.open_games


def find_open_game(state: LedgerState, open_index: int) -> OpenGame | None:
    """Return the game of the dispute that the entry at `open_index` opened."""
    return next((i for i in list_open_games(state) if i.dispute.open_index == open_index), None)


def record_game(state: LedgerState, result: GameResult) -> None:
    verdict_index, summary = result.verdict_index, result.summary
    game = next((item for item in state.open_games if item.verdict_index == verdict_index), None)
    if game is None:
        raise RejectedCommandError(f"the verdict at log_index={verdict_index} has no open game")
    if bool(result.fraud_proofs) != (summary.outcome is GameOutcome.PROVED):
        raise RejectedCommandError(f"fraud_proofs contradict outcome={summary.outcome}")
    for proof in result.fraud_proofs:
        if (
            proof.party_index not in game.convicted_indexes
            or proof.claim.body.slot != game.dispute.header.slot
            or proof.operation_name != summary.operation_name
        ):
            raise RejectedCommandError(
                f"the proof against participant {proof.party_index} is not of this game"
            )
    state.open_games.remove(game)
    state.game_indexes[verdict_index] = state.log_index
    has_false_claims = summary.outcome in (GameOutcome.PROVED, GameOutcome.EXPOSES_DATA)
    for index in game.convicted_indexes if summary.outcome is not GameOutcome.UNCONFIRMED else ():
        if index in summary.party_indexes or not has_false_claims:
            _set_operation_name(state, index, verdict_index, summary.operation_name)


def _set_operation_name(
    state: LedgerState, index: ParticipantIndex, verdict_index: int, operation_name: str | None
) -> None:
    """A pardon or a probation may have ended the conviction since the verdict."""
    if (conviction := state.convictions.get(index)) and conviction.log_index == verdict_index:
        state.convictions[index] = replace(conviction, operation_name=operation_name)
    for offset, pardon in enumerate(pardons := state.audits.pardons.get(index, [])):
        if pardon.conviction.log_index == verdict_index:
            conviction = replace(pardon.conviction, operation_name=operation_name)
            pardons[offset] = replace(pardon, conviction=conviction)
