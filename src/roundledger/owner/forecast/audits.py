"""What an audit capacity buys: pace, finality lag, rollback depth and escaped fakes."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from statistics import fmean

from msgspec import Struct, structs

from roundledger.owner.forecast.fleet import MAX_MODELLED_HOSTS, Workload
from roundledger.owner.forecast.model import (
    LedgerModel,
    TracedContribution,
    TracedRound,
)
from roundledger.planning.audits.repeats import compute_max_repeat_ppm
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import MILLION, Coverage, Policy

# In history bounds: the rounds before the steady state, which are not measured.
WARM_UP_FACTOR = 2
MAX_HISTORY_BOUND = 128
# A fully audited fleet whose queues stay short is steady after the first number of rounds, and is
# measured for the second.
SHORT_WARM_UP_COUNT, SHORT_ROUND_COUNT = 4, 8
# In round lengths: the latest first audit after a commit, and the growth of the mean from the first
# half of those rounds to the second.
MAX_SHORT_DELAY, MAX_SHORT_DELAY_GROWTH = 1.25, 0.05
# Enough for a standard error of half a percentage point in the escape rates.
DEFAULT_CONTRIBUTION_COUNT = 40_000
MAX_DEFAULT_ROUND_COUNT = 100
# A timing that occurs less often would look safest through noise alone.
MIN_TIMING_COUNT = 300
MIN_FULL_PACE = 0.98
# This many hosts suffice if nothing escapes, or if the auditors have over this load.
SMALL_HOST_COUNT, MAX_DETAILED_LOAD = 100, 1.5
# A slower run only waits longer for its auditors. It is modelled at this pace, and then stretched.
MIN_MODELLED_PACE = 0.4


class AuditForecast(Struct, frozen=True):
    # The achieved round rate over the scheduled one.
    pace: float
    # The mean time from commit to finality, in round lengths.
    finality_lag_rounds: float
    # The mean number of committed rounds that a proved fake makes every host recompute.
    rollback_depth_rounds: float
    # The chance that one fake which no screen selects becomes final: in any round, and in the
    # round that is safest for a cheater who reads the ledger.
    escape_rate: float
    timed_escape_rate: float
    # The mean number of fakes that one key finalizes: if it times each and awaits its finality
    # (None if no such fake was caught), and if it fakes every round from a random one on.
    timed_fakes_finalized: float | None
    persistent_fakes_finalized: float
    ledger_bytes_per_round: int
    # The setting that keeps `pace` below MIN_FULL_PACE, or None.
    pace_limit: str | None
    # The mean cost of a contribution, in lower slots.
    work_factor: float = 1
    # The mean share of the passes that a second auditor must repeat.
    repeat_rate: float = 0


def forecast_audits(
    policy: Policy, workload: Workload, round_count: int | None = None, seed: int = 0
) -> AuditForecast:
    """Measure `round_count` rounds of the steady state."""
    if policy.history_bound > MAX_HISTORY_BOUND:
        raise ConfigurationError(
            f"history_bound={policy.history_bound} exceeds the model's limit of {MAX_HISTORY_BOUND}"
        )
    load = _estimate_load(policy, workload)
    is_small = policy.audit.sample_ppm == MILLION or load > MAX_DETAILED_LOAD
    scale = max(1, workload.host_count / (SMALL_HOST_COUNT if is_small else MAX_MODELLED_HOSTS))
    slowdown = max(1, MIN_MODELLED_PACE * load)
    workload = replace(
        workload,
        audits_per_round=slowdown * workload.audits_per_round,
        auditing_share=min(1, slowdown * workload.auditing_share),
    )
    max_repeat_ppm = compute_max_repeat_ppm(policy.audit, policy.round_ms, workload.host_count)
    policy, workload = _scale_down(policy, workload, scale)
    model, warm_up_count = (
        LedgerModel(policy, workload, seed, max_repeat_ppm),
        WARM_UP_FACTOR * policy.history_bound,
    )
    if round_count is None and policy.audit.sample_ppm == MILLION and _has_short_queues(model):
        warm_up_count, round_count = SHORT_WARM_UP_COUNT, SHORT_ROUND_COUNT
    elif round_count is None:
        sufficient_count = DEFAULT_CONTRIBUTION_COUNT // workload.host_count
        sufficient_count *= policy.audit.sample_ppm < MILLION  # Nothing escapes a full audit.
        round_count = max(warm_up_count, min(sufficient_count, MAX_DEFAULT_ROUND_COUNT))
    last_round = warm_up_count + round_count
    trace = model.trace_rounds(last_round)
    before, *rounds = trace[warm_up_count - 1 : last_round]

    contributions = [item for round_ in rounds for item in round_.contributions.values()]
    escape_rate = _compute_escape_rate(contributions, contributions)
    timings = (
        [item for item in contributions if item.follows_pass],
        [item for item in contributions if item.follows_sample],
    )
    timed_rates = [
        _compute_escape_rate(contributions, items)
        for items in timings
        if len(items) >= MIN_TIMING_COUNT
    ]
    timed_rate = max([escape_rate, *timed_rates])
    scheduled_ms = round_count * policy.round_ms
    lag_ms = fmean(round_.final_ms - round_.commit_ms for round_ in rounds)
    ledger_bytes = rounds[-1].ledger_bytes - before.ledger_bytes
    measured_rounds = range(warm_up_count + 1, last_round + 1)
    pace = scheduled_ms / max(scheduled_ms, rounds[-1].commit_ms - before.commit_ms) / slowdown
    limits = model.pace_limits.most_common(1) if pace < MIN_FULL_PACE else []
    repeat_ppm = fmean(round_.repeat_ppm for round_ in trace[-(round_count // 2 + 1) :])
    return AuditForecast(
        pace=pace,
        pace_limit=limits[0][0] if limits else None,
        finality_lag_rounds=slowdown * lag_ms / policy.round_ms,
        rollback_depth_rounds=fmean(depth for round_ in rounds for depth in round_.rollback_depths),
        escape_rate=escape_rate,
        timed_escape_rate=timed_rate,
        timed_fakes_finalized=timed_rate / (1 - timed_rate) if timed_rate < 1 else None,
        persistent_fakes_finalized=_estimate_persistent_count(trace, measured_rounds),
        ledger_bytes_per_round=round(scale * ledger_bytes / round_count),
        repeat_rate=repeat_ppm / MILLION,
        work_factor=sum(round_.work for round_ in rounds) / len(contributions)
        if workload.upper_step_factor > 1
        else 1,
    )


def _has_short_queues(model: LedgerModel) -> bool:
    round_count, round_ms = SHORT_WARM_UP_COUNT + SHORT_ROUND_COUNT, model.state.policy.round_ms
    rounds = model.trace_rounds(round_count)[:round_count]
    is_on_schedule = rounds[-1].commit_ms - rounds[0].commit_ms <= (round_count - 1) * round_ms
    delays_ms = [
        item.audit_ms - round_.commit_ms
        for round_ in rounds[SHORT_WARM_UP_COUNT:]
        for item in round_.contributions.values()
    ]
    middle = len(delays_ms) // 2
    growth_ms = fmean(delays_ms[middle:]) - fmean(delays_ms[:middle])
    return (
        is_on_schedule
        and max(delays_ms) <= MAX_SHORT_DELAY * round_ms
        and growth_ms <= MAX_SHORT_DELAY_GROWTH * round_ms
    )


def _estimate_load(policy: Policy, workload: Workload) -> float:
    """Return roughly the audits that full pace needs, over the audit capacity."""
    audits, contribution_count = policy.audit, workload.contribution_count
    demand = max(1, contribution_count * audits.sample_ppm / MILLION) + audits.screen_count
    if audits.coverage is not Coverage.NONE:
        demand += contribution_count / policy.history_bound
    host_capacity = workload.auditing_share * fmean(1 / duty for duty in workload.duties)
    capacity = workload.audits_per_round + workload.host_count * host_capacity
    return min(demand, contribution_count) / capacity


def _scale_down(policy: Policy, workload: Workload, scale: float) -> tuple[Policy, Workload]:
    audit_policy = structs.replace(
        policy.audit, screen_count=round(policy.audit.screen_count / scale)
    )
    return structs.replace(policy, audit=audit_policy), replace(
        workload,
        host_count=round(workload.host_count / scale),
        audits_per_round=workload.audits_per_round / scale,
        auditor_count=max(min(workload.auditor_count, 3), round(workload.auditor_count / scale)),
    )


def _compute_escape_rate(
    contributions: Sequence[TracedContribution], candidates: Iterable[TracedContribution]
) -> float:
    """Return the chance that one of `candidates` escapes, if no screen selects it.

    No timing and no screen changes the chance of being sampled, so all `contributions` give it.
    That removes noise which `timed_fakes_finalized` would multiply by 400.
    """
    sampled = [item for item in contributions if item.first_reason is AuditReason.SAMPLE]
    reasons = (AuditReason.SAMPLE, AuditReason.SCREEN)
    others = [item.audit_ms == math.inf for item in candidates if item.first_reason not in reasons]
    escape_count: float = sum(item.audit_ms == math.inf for item in sampled)
    escape_count += (len(contributions) - len(sampled)) * fmean(others or [0])
    return escape_count / len(contributions)


def _estimate_persistent_count(trace: Sequence[TracedRound], first_rounds: range) -> float:
    """The trace can end before a cheater is caught. Its further fakes are taken as geometric."""
    outcomes = list(_iterate_persistent_outcomes(trace, first_rounds))
    escapes = [(fake_count, is_caught) for fake_count, is_caught in outcomes if fake_count]
    caught_count = sum(is_caught for _, is_caught in escapes)
    further_count = sum(fake_count - 1 for fake_count, _ in escapes) / max(1, caught_count)
    return len(escapes) / len(outcomes) * (1 + further_count)


def _iterate_persistent_outcomes(
    trace: Sequence[TracedRound], first_rounds: range
) -> Iterator[tuple[int, bool]]:
    """Yield (final fakes, is caught) for cheating from each contribution of `first_rounds` on."""
    histories: defaultdict[int, list[TracedContribution]] = defaultdict(list)
    for round_ in trace:
        for host_index, contribution in round_.contributions.items():
            histories[host_index].append(contribution)
    for history in histories.values():
        caught_ms = math.inf
        for start in reversed(range(len(history))):
            caught_ms = min(caught_ms, history[start].audit_ms)
            if history[start].round_number in first_rounds:
                stop = bisect_left(history, caught_ms, start, key=lambda item: item.final_ms)
                yield stop - start, caught_ms < math.inf
