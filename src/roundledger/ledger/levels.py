"""Which slots of a round have the upper work level. See journal/work-levels.md."""

from collections.abc import Collection

from roundledger.ledger.audits.pool import MAX_SHARE_PERCENT, compute_cap_size
from roundledger.ledger.round_state import UpperLevel
from roundledger.ledger.state import LedgerState, RejectedCommandError, Round
from roundledger.protocol.amendments import get_upper_step_factor
from roundledger.protocol.api.levels import LevelDuties
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.levels import CAPACITY_PER_AUDIT, LevelReport
from roundledger.protocol.manifest import MILLION, AuditPolicy, Coverage


def check_level_report(state: LedgerState, report: LevelReport) -> None:
    index = report.participant_index
    if get_upper_step_factor(state.training_amendments) == 1:
        raise RejectedCommandError("the run has one work level")
    if index not in state.active_hosts and index not in state.active_auditors:
        raise RejectedCommandError(f"participant {index} is not active")
    if report.round_number > state.last_opened_round:
        raise RejectedCommandError(f"round {report.round_number} has not opened")
    # Each earlier round would allow two more entries. One report can cross the next opening.
    if report.round_number < state.last_opened_round - 1:
        raise RejectedCommandError(f"a report of round {report.round_number} is too old")
    if not report.supersedes(state.level_reports.get(index)):
        raise RejectedCommandError(f"participant {index} has a later report")


def record_level_report(state: LedgerState, report: LevelReport) -> None:
    check_level_report(state, report)
    state.level_reports[report.participant_index] = report


def compute_audits_ppm(policy: AuditPolicy) -> int:
    """Return the audits that the policy requires of a million contributions."""
    coverage_ppm = 0 if policy.coverage is Coverage.NONE else MILLION // policy.coverage_rounds
    return max(policy.sample_ppm, coverage_ppm) * (MILLION + policy.repeat_ppm) // MILLION


def has_audit_capacity(load: int, capacities: Collection[int], cap_size: int) -> bool:
    """Return whether the keys that finish an upper audit within a round can bear `load`.

    None bears more than the cap on a key's share, so they must be 40% of `cap_size`.
    """
    max_capacity = -(-load * MAX_SHARE_PERCENT // (100 * max(1, cap_size)))
    return sum(min(item, max_capacity) for item in capacities if item >= CAPACITY_PER_AUDIT) >= load


def build_upper_level(state: LedgerState, round_number: int) -> UpperLevel | None:
    """Call once, before `round_number` first opens."""
    if (step_factor := get_upper_step_factor(state.training_amendments)) == 1:
        return None
    reports, pool = state.level_reports, state.audits.pool
    upper_hosts = state.active_hosts.intersection(i for i in reports if reports[i].is_upper)
    newest = state.rounds.get(state.last_opened_round)
    expected_hosts = newest.host_indexes if newest else state.active_hosts
    work = len(expected_hosts) + (step_factor - 1) * len(upper_hosts & expected_hosts)
    audits_ppm = compute_audits_ppm(state.audits.policy)
    load = CAPACITY_PER_AUDIT * work * audits_ppm // (step_factor * MILLION)
    capacities = [reports[index].audit_capacity for index in pool.ready if index in reports]
    is_open = has_audit_capacity(load, capacities, compute_cap_size(pool))
    digest = state.amendments.select_level(round_number, is_upper=True).compute_digest()
    return UpperLevel(step_factor, dict.fromkeys(sorted(upper_hosts) if is_open else ()), digest)


def build_level_duties(
    state: LedgerState,
    participant_index: ParticipantIndex,
    round_: Round | None,
    open_slots: Collection[ParticipantIndex],
) -> LevelDuties | None:
    """`open_slots` are those of `round_`. None: neither it nor a later round has two levels."""
    step_factor = get_upper_step_factor(state.training_amendments)
    if step_factor == 1 and not (round_ and round_.upper_level):
        return None
    return LevelDuties(
        step_factor,
        state.last_opened_round,
        tuple(index for index in open_slots if round_ and round_.get_work_factor(index) > 1),
        state.level_reports.get(participant_index),
    )
