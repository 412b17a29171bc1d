"""The one state transition that replicas, aggregators, referees and offline replay share.

It is deterministic and total. A command whose precondition does not hold stays in the ledger and
changes nothing, so a leader may propose from a state that is slightly out of date. Signatures
are checked when a request arrives, and again offline with `authentication`.
"""

from dataclasses import dataclass

from roundledger.ledger import disputes, participants, rounds, suspicions, variations
from roundledger.ledger.audits.commands import apply_audit_command
from roundledger.ledger.games import open_late_game, record_game
from roundledger.ledger.groups import advance_move
from roundledger.ledger.levels import record_level_report
from roundledger.ledger.losses import record_late_loss
from roundledger.ledger.order_effects import find_handover
from roundledger.ledger.presumptions import presume_fakes
from roundledger.ledger.profiles import record_profile
from roundledger.ledger.related_runs.commands import apply_related_command, convict_enrolled_keys
from roundledger.ledger.retirement import check_not_retired
from roundledger.ledger.revisions import activate_revision
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol import entries
from roundledger.protocol.encoding import Buffer, decode
from roundledger.protocol.entries import Command, Entry, extend_chain
from roundledger.protocol.games import OpenLateGame, RecordGame
from roundledger.protocol.groups import AdvanceMove
from roundledger.protocol.history import FinalRound
from roundledger.protocol.identifiers import LogIndex
from roundledger.protocol.levels import RecordLevel
from roundledger.protocol.profiles import RecordProfile


@dataclass(frozen=True)
class Outcome:
    # None for an index that consensus used for itself.
    command: Command | None
    rejection: str | None = None
    # The record that the state drops when it finalizes a round.
    final_round: FinalRound | None = None


def apply_entry(state: LedgerState, encoded_entry: Buffer) -> Outcome:
    """Advance `state` by the entry at `state.log_index + 1`."""
    entry = decode(encoded_entry, Entry) if encoded_entry else None
    state.log_index = LogIndex(state.log_index + 1)
    state.chain_digest = extend_chain(state.chain_digest, encoded_entry)
    if entry is None:
        return Outcome(None)
    state.time_ms = max(state.time_ms, entry.time_ms)
    try:
        check_not_retired(state, entry.command)
        final_round = _apply_command(state, entry.command)
    except RejectedCommandError as error:
        return Outcome(entry.command, rejection=str(error))
    if not state.handover_index and state.is_run_complete and find_handover(state):
        state.handover_index = state.log_index
    return Outcome(entry.command, final_round=final_round)


def _apply_command(state: LedgerState, command: Command) -> FinalRound | None:
    match command:
        case entries.Tick():
            pass
        case entries.Enroll(enrollment):
            convict_enrolled_keys(state, [participants.enroll_participant(state, enrollment)])
        case entries.ApplyOrder(order):
            participants.apply_order(state, order)
        case RecordProfile(change):
            record_profile(state, change.body)
        case entries.ActivateRevision():
            activate_revision(state, command)
        case AdvanceMove():
            advance_move(state, command)
        case entries.RecordReport() | entries.RecordClosing():
            apply_related_command(state, command)

        case RecordLevel(report):
            record_level_report(state, report.body)
        case entries.OpenRound(round_number):
            rounds.open_round(state, round_number)
        case entries.Accept(headers):
            rounds.accept_headers(state, headers)
        case entries.AppointSubstitutes(open_index, appointments):
            rounds.appoint_substitutes(state, open_index, appointments)
        case entries.Seal(open_index):
            rounds.seal_round(state, open_index)
        case entries.Commit(seal_index, results):
            rounds.commit_round(state, seal_index, results)
        case entries.RecordLoss(seal_index, loss_micronats):
            state.get_sealed_round(seal_index).loss_micronats = loss_micronats
        case entries.RecordLateLoss():
            record_late_loss(state, command)
        case entries.Finalize(seal_index):
            return rounds.finalize_round(state, seal_index)

        case entries.OpenDispute():
            disputes.open_dispute(state, command)
        case entries.RecordVerdict():
            disputes.record_verdict(state, command)
        case OpenLateGame(challenge):
            open_late_game(state, challenge)
        case RecordGame(result):
            record_game(state, result)
        case entries.ConfirmChallenge(challenge):
            disputes.confirm_challenge(state, challenge.body)
        case entries.RecordUntriedEquivocation(proof):
            suspicions.record_untried_equivocation(state, proof)
        case entries.RecordEquivocation(proof):
            disputes.record_equivocation(state, proof)
        case entries.SuspectEquivocation(proof):
            suspicions.record_suspicion(state, proof)
        case entries.PresumeFakes():
            presume_fakes(state, command)
        case entries.RecordVariation(header):
            variations.record_variation(state, header.body.slot)
        case _:
            apply_audit_command(state, command)
    return None
