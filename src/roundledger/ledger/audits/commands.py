"""The part of the transition that applies the entries about audits."""

from collections.abc import Sequence

from roundledger.ledger.audits import (
    draws,
    final_audits,
    passes,
    probation,
    rechecks,
    renewals,
    timeouts,
    trials,
)
from roundledger.ledger.audits.lifecycle import is_fully_audited, select_contribution
from roundledger.ledger.audits.pool import invalidate_draws
from roundledger.ledger.audits.version1 import assignment, selection
from roundledger.ledger.participants import refresh_roles
from roundledger.ledger.state import LedgerState, RejectedCommandError
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.beacon import hash_beacon_value
from roundledger.protocol.digests import Digest
from roundledger.protocol.draws import (
    AuditorWeight,
    DrawAudits,
    RequestRechecks,
    SetRepeatRate,
    SetRepeatWeights,
    UpdateAuditors,
)
from roundledger.protocol.final_audits import RequestFinalAudits
from roundledger.protocol.identifiers import (
    LogIndex,
    ParticipantIndex,
)
from roundledger.protocol.probation import RequestTrial, StartProbation

AuditCommand = (
    entries.RevealBeacon
    | entries.RenewBeacon
    | entries.RecordScreens
    | entries.AssignAudits
    | entries.RecordPasses
    | UpdateAuditors
    | DrawAudits
    | RequestRechecks
    | RequestFinalAudits
    | StartProbation
    | RequestTrial
    | SetRepeatRate
    | SetRepeatWeights
)


def _reveal_beacon(state: LedgerState, value: Digest) -> None:
    audits = state.audits
    if hash_beacon_value(value) != audits.beacon_value:
        raise RejectedCommandError(f"value is not at beacon position {audits.beacon_position + 1}")
    audits.beacon_value = value
    audits.beacon_position += 1
    if state.rules.draws_at_acceptance:
        audits.revealed_round += 1
        invalidate_draws(state)
        final_audits.draw_final_auditors(state)
    else:
        selection.draw_audits(state)


def _record_screens(
    state: LedgerState, seal_index: LogIndex, host_indexes: Sequence[ParticipantIndex]
) -> None:
    round_ = state.get_sealed_round(seal_index)
    if round_.audits.is_screened:
        raise RejectedCommandError(f"round {round_.round_number} is already screened")
    if absent_hosts := sorted(set(host_indexes) - round_.host_indexes):
        raise RejectedCommandError(f"round {round_.round_number} has no hosts {absent_hosts}")
    round_.audits.is_screened = True
    for host_index in host_indexes:
        if is_fully_audited(state, round_):
            round_.get_contribution(host_index).audits.needs_repeat = True
        select_contribution(state, round_, host_index, AuditReason.SCREEN)


def _set_repeat_weights(state: LedgerState, weights: Sequence[AuditorWeight]) -> None:
    if not state.rules.has_repeat_weights:
        raise RejectedCommandError("repeats can have their own weights only under revision 3")
    state.audits.pool.repeat_weights |= {
        item.auditor_index: item.weight
        for item in weights
        if item.auditor_index in state.active_auditors
    }
    invalidate_draws(state)


def apply_audit_command(state: LedgerState, command: AuditCommand) -> None:
    draws_at_acceptance = state.rules.draws_at_acceptance
    match command:
        case entries.RevealBeacon(value):
            _reveal_beacon(state, value)
        case entries.RecordScreens(seal_index, host_indexes):
            _record_screens(state, seal_index, host_indexes)
        case entries.RecordPasses(signed_passes):
            passes.record_passes(state, signed_passes)
        case RequestFinalAudits(batch):
            final_audits.request_final_audits(state, batch)
        case StartProbation(target):
            probation.start_probation(state, target.participant_index)
            refresh_roles(state, target.participant_index)
        case RequestTrial(trial):
            trials.request_trial(state, trial.header)
        case SetRepeatRate(rate):
            if not state.rules.raises_repeat_rate:
                raise RejectedCommandError("the repeat rate can be raised only under revision 2")
            state.audits.pool.repeat_ppm = rate.repeat_ppm
        case SetRepeatWeights(weights):
            _set_repeat_weights(state, weights)
        case entries.RenewBeacon() if draws_at_acceptance:
            renewals.renew_beacon(state, command)
        case DrawAudits() if draws_at_acceptance:
            draws.apply_draws(state, command)
        case UpdateAuditors() if draws_at_acceptance:
            timeouts.update_auditors(state, command)
        case RequestRechecks() if draws_at_acceptance:
            rechecks.request_rechecks(state, command)
        case entries.AssignAudits() if not draws_at_acceptance:
            selection.select_targets(state, command.coverage, AuditReason.COVERAGE)
            selection.select_targets(state, command.best_effort, AuditReason.BEST_EFFORT)
            max_count = (
                command.max_count if isinstance(command, entries.AssignOldestAudits) else None
            )
            assignment.assign_audits(state, command.capacity_changes, max_count)
        case _:
            version = state.manifest.format_version
            raise RejectedCommandError(f"format version {version} has no {type(command).__name__}")
