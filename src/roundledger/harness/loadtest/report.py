"""Turns what a load test observed into its figures."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from msgspec import Struct

from roundledger.harness.loadtest.conviction_costs import (
    compute_conviction_costs,
    compute_round_delays,
)
from roundledger.harness.loadtest.history import FaultRecord, Summary
from roundledger.harness.loadtest.plan import LoadPlan, ParticipantPlan
from roundledger.harness.loadtest.reader_process import ReadLatency, iterate_latencies
from roundledger.harness.loadtest.scenario import LedgerEvent
from roundledger.harness.loadtest.timeline import TimedEvent, Timeline
from roundledger.ledger.audits.pardons import list_offenders
from roundledger.ledger.state import LedgerState
from roundledger.protocol.history import FinalRound
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.progress import get_local_steps

MAX_LISTED_VIOLATIONS = 100
# As a share of a round's length, or of its due slots.
MIN_LISTED_LOSS = 0.02


class Distribution(Struct, frozen=True):
    count: int
    p50: float
    p99: float
    max: float


class RollbackReport(Struct, frozen=True):
    round_count: int
    # The rounds that opened again in its epoch. The others were only summed again.
    reopened_round_count: int
    # From the conviction until the old head is committed again. None if it never was.
    seconds: float | None


class FaultReport(Struct, frozen=True):
    kind: str
    targets: tuple[str, ...]
    next_commit_seconds: float | None
    status_problems: tuple[str, ...]


class SteadyState(Struct, frozen=True):
    """From the first finalization to the last commit: rounds run, and every read has a subject."""

    seconds: float
    round_seconds: Distribution
    read_seconds: dict[str, Distribution | None]


class LoadReport(Struct, frozen=True):
    goodput: float
    due_slots: int
    # By the name of the group.
    lost_due_slots: dict[str, int]
    # Achieved over scheduled, at most 1.
    round_rate: float
    # By round number, for the rounds that lost much: the due slots, and the round lengths by which
    # the next round opened late.
    lost_due_slots_by_round: dict[int, int]
    delays_by_round: dict[int, float]
    # The part of the online participants' compute that became final training.
    useful_share: float | None
    final_rounds: int
    fakes_signed: int
    fakes_finalized: int
    # Of the contributions of the final lineage.
    reexecuted_share: float
    convicted_participants: list[int]
    # In round lengths, for each entry that convicted.
    lost_rounds_per_conviction: list[float]
    violations: int
    violation_messages: list[str]
    round_seconds: Distribution | None
    finality_lag_seconds: Distribution | None
    turnaround_seconds: Distribution | None
    turnaround_outside_faults_seconds: Distribution | None
    # By operation, for readers whose link has no cap.
    read_seconds: dict[str, Distribution | None]
    steady_state: SteadyState | None
    rollbacks: list[RollbackReport]
    faults: list[FaultReport]
    # The indexes of the scenario's faults whose event never occurred.
    skipped_faults: list[int]


@dataclass(frozen=True)
class Observations:
    plan: LoadPlan
    summary: Summary
    state: LedgerState
    final_rounds: list[FinalRound]
    timeline: Timeline
    # By round and host: when the host first held that round's verified base.
    weights_times: dict[tuple[int, int], float]
    fakes_finalized: int
    skipped_faults: list[int]
    # What the history cannot show: crashes of nodes, and copies that were not repaired.
    node_problems: list[str]


def summarize_distribution(samples: Iterable[float]) -> Distribution | None:
    """Use nearest-rank percentiles. Return None if there is no sample."""
    if not (ordered := sorted(samples)):
        return None
    values = (round(ordered[math.ceil(share * len(ordered)) - 1], 4) for share in (0.5, 0.99, 1))
    return Distribution(len(ordered), *values)


def build_report(observed: Observations, history: Path, violations: list[str]) -> LoadReport:
    summary, timeline = observed.summary, observed.timeline
    due_count = sum(len(truth.due_rounds) for truth in summary.participants)
    lost_slots = _list_lost_slots(observed)
    lost_counts = Counter(group_name for group_name, _ in lost_slots)
    round_counts = Counter(number for _, number in lost_slots)
    commits = timeline.list_events(LedgerEvent.COMMIT)
    # A later commit of a round replaces an abandoned one.
    commit_times = {item.round_number: item.observed_seconds for item in commits}
    first_commit_times = {item.round_number: item.observed_seconds for item in commits[::-1]}
    round_rate = _compute_round_rate(observed, commit_times)
    slot_share = 1 - lost_counts.total() / due_count if due_count else 0
    violations = [*violations, *observed.node_problems]
    turnarounds = _list_turnarounds(observed)
    latencies = list(iterate_latencies(history))
    return LoadReport(
        goodput=0 if violations else round(slot_share * round_rate, 4),
        due_slots=due_count,
        lost_due_slots=dict(lost_counts),
        round_rate=round(round_rate, 4),
        lost_due_slots_by_round={
            number: count
            for number, count in sorted(round_counts.items())
            if count >= MIN_LISTED_LOSS * due_count / observed.plan.round_count
        },
        delays_by_round={
            number: round(delay, 2)
            for number, delay in enumerate(
                compute_round_delays(timeline, observed.plan.round_seconds), 1
            )
            if delay >= MIN_LISTED_LOSS
        },
        useful_share=_compute_useful_share(observed, round_rate),
        final_rounds=observed.state.final_round,
        fakes_signed=len(summary.fake_headers),
        fakes_finalized=observed.fakes_finalized,
        reexecuted_share=_compute_reexecuted_share(observed.final_rounds),
        convicted_participants=sorted(set(list_offenders(observed.state))),
        lost_rounds_per_conviction=compute_conviction_costs(timeline, observed.plan.round_seconds),
        violations=len(violations),
        violation_messages=violations[:MAX_LISTED_VIOLATIONS],
        round_seconds=_summarize_intervals(commits),
        finality_lag_seconds=summarize_distribution(
            item.observed_seconds - first_commit_times[item.round_number]
            for item in timeline.list_events(LedgerEvent.FINALIZE)
        ),
        turnaround_seconds=summarize_distribution(end - start for start, end in turnarounds),
        turnaround_outside_faults_seconds=summarize_distribution(
            end - start for start, end in turnarounds if not _overlaps_fault(observed, start, end)
        ),
        read_seconds=_summarize_reads(latencies),
        steady_state=summarize_steady_state(timeline, latencies),
        rollbacks=_list_rollbacks(observed, commits),
        faults=[_describe_fault(fault, commits) for fault in summary.faults],
        skipped_faults=observed.skipped_faults,
    )


def _list_lost_slots(observed: Observations) -> list[tuple[str, int]]:
    """Return the group name and the round number of each."""
    final_hosts = {
        final.commit.round_number: {item.host_index for item in final.contributions}
        for final in observed.final_rounds
    }
    return [
        (truth.group_name, round_number)
        for truth in observed.summary.participants
        for round_number in truth.due_rounds
        if truth.participant_index not in final_hosts.get(RoundNumber(round_number), ())
    ]


def _compute_reexecuted_share(final_rounds: Iterable[FinalRound]) -> float:
    flags = [item.is_reexecuted for final in final_rounds for item in final.contributions]
    return sum(flags) / len(flags) if flags else 0


def _compute_useful_share(observed: Observations, round_rate: float) -> float | None:
    """Return None if no execution takes any time."""
    capacity = sum(
        ParticipantPlan(observed.plan, ParticipantIndex(index)).count_possible_executions()
        for _, indexes in observed.plan.list_groups()
        for index in indexes
    )
    manifest = observed.plan.manifest
    work: float = sum(len(final.contributions) for final in observed.final_rounds)
    if manifest.initial_training:  # A scenario gives the time of a lower slot.
        work = observed.state.lineage_local_step_count / get_local_steps(manifest.recipe, (), 1)
    return round(round_rate * work / capacity, 4) if capacity else None


def _compute_round_rate(observed: Observations, commit_times: dict[int, float]) -> float:
    """Measure from the first opening until the final lineage's commit of the last round."""
    if not observed.state.is_run_complete or not observed.final_rounds:
        return 0
    start_seconds = observed.timeline.list_events(LedgerEvent.OPEN)[0].observed_seconds
    elapsed_seconds = commit_times[observed.state.final_round] - start_seconds
    return min(1, observed.state.final_round * observed.plan.round_seconds / elapsed_seconds)


def _list_turnarounds(observed: Observations) -> list[tuple[float, float]]:
    """Return, for each due slot, the previous round's close and the arrival of the weights."""
    close_times, weights_times = observed.timeline.estimate_close_times(), observed.weights_times
    intervals = (
        (close_times[number - 1], weights_times[number, truth.participant_index])
        for truth in observed.summary.participants
        for number in truth.due_rounds[1:]  # The first one includes the host's start.
        if number - 1 in close_times and (number, truth.participant_index) in weights_times
    )
    # After a rollback, the host loads other weights once the round reopens.
    rollbacks = observed.timeline.list_events(LedgerEvent.ROLLBACK)
    return [
        (start, end)
        for start, end in intervals
        if not any(start < item.observed_seconds < end for item in rollbacks)
    ]


def _overlaps_fault(observed: Observations, start_seconds: float, end_seconds: float) -> bool:
    """A fault counts until one round after its end, or after its start if it has no end."""
    return any(
        fault.start_seconds <= end_seconds
        and start_seconds - observed.plan.round_seconds
        <= (fault.end_seconds or fault.start_seconds)
        for fault in observed.summary.faults
    )


def _summarize_intervals(events: Sequence[TimedEvent]) -> Distribution | None:
    return summarize_distribution(
        later.observed_seconds - earlier.observed_seconds
        for earlier, later in itertools.pairwise(events)
    )


def summarize_steady_state(
    timeline: Timeline, latencies: Iterable[ReadLatency]
) -> SteadyState | None:
    events = timeline.list_events(LedgerEvent.COMMIT, LedgerEvent.FINALIZE)
    steady_events = itertools.dropwhile(lambda item: item.event is LedgerEvent.COMMIT, events)
    commits = [item for item in steady_events if item.event is LedgerEvent.COMMIT]
    if not (round_seconds := _summarize_intervals(commits)):
        return None
    start, end = commits[0].observed_seconds, commits[-1].observed_seconds
    reads = _summarize_reads(item for item in latencies if start <= item.start_seconds < end)
    return SteadyState(round(end - start, 4), round_seconds, reads)


def _summarize_reads(latencies: Iterable[ReadLatency]) -> dict[str, Distribution | None]:
    samples = defaultdict(list)
    for latency in latencies:
        if not latency.has_capped_link:
            samples[latency.operation.value].append(latency.seconds)
    return {name: summarize_distribution(samples[name]) for name in sorted(samples)}


def _measure_delay(start_seconds: float, events: Iterable[TimedEvent]) -> float | None:
    """Return the time until the first of `events` that follows `start_seconds`."""
    delays = (item.observed_seconds - start_seconds for item in events)
    return next((round(delay, 4) for delay in delays if delay > 0), None)


def _list_rollbacks(observed: Observations, commits: Sequence[TimedEvent]) -> list[RollbackReport]:
    reports, starts = [], observed.timeline.list_events(LedgerEvent.ROLLBACK)
    openings = observed.timeline.list_events(LedgerEvent.OPEN)
    first_epochs = {item.round_number: item.epoch for item in openings[::-1]}
    reopen_counts = Counter(i.epoch for i in openings if i.epoch > first_epochs[i.round_number])
    for rollback, start in zip(observed.state.rollbacks, starts, strict=True):
        round_count = len(rollback.abandoned)
        old_head = rollback.first_round + round_count - 1
        recommits = (item for item in commits if item.round_number >= old_head)
        seconds = _measure_delay(start.observed_seconds, recommits) if round_count else 0
        reports.append(RollbackReport(round_count, reopen_counts[start.epoch], seconds))
    return reports


def _describe_fault(fault: FaultRecord, commits: Sequence[TimedEvent]) -> FaultReport:
    delay_seconds = _measure_delay(fault.start_seconds, commits)
    return FaultReport(fault.kind, fault.target_names, delay_seconds, fault.status_problems)
