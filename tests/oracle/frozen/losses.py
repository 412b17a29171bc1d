"""Held-out losses whose evaluation took longer than their round's way to finality."""

from roundledger.protocol.entries import RecordLateLoss
from roundledger.protocol.losses import RoundLoss
from tests.oracle.frozen.state import LedgerState, RejectedCommandError

# Beyond this, the state keeps every second one. The ledger's entries keep all.
MAX_LATE_LOSSES = 1024


def record_late_loss(state: LedgerState, command: RecordLateLoss) -> None:
    if not state.rules.records_late_losses:
        raise RejectedCommandError("a version 1 run has no late_loss entries")
    if command.round_number > state.final_round:
        state.get_sealed_round(command.seal_index).loss_micronats = command.loss_micronats
        return
    abandoned = (commit for rollback in state.rollbacks for commit in rollback.abandoned)
    if any(commit.seal_index == command.seal_index for commit in abandoned):
        raise RejectedCommandError(f"seal_index={command.seal_index} was rolled back")
    latest = state.losses.latest
    if latest is None or latest.round_number < command.round_number:
        state.add_final_loss(RoundLoss(command.round_number, command.loss_micronats))
    state.late_losses[command.round_number] = command.loss_micronats
    if len(state.late_losses) > MAX_LATE_LOSSES:
        state.late_losses = dict(list(state.late_losses.items())[::2])
