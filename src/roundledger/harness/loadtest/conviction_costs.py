"""Attributes the time by which a run fell behind its schedule to its convictions."""

from collections.abc import Sequence
from itertools import accumulate, pairwise

from roundledger.harness.loadtest.scenario import LedgerEvent
from roundledger.harness.loadtest.timeline import TimedEvent, Timeline


def compute_conviction_costs(timeline: Timeline, round_seconds: float) -> list[float]:
    """Return the round lengths lost to each entry that convicted, in order.

    A round is delayed if the next one first opens more than a round length after it. A conviction
    is liable for the delays from its entry until every round that had opened by then is
    final. Convictions that are liable for the same delay share it equally.
    """
    start_times, end_times = _list_round_times(timeline)
    convictions = timeline.list_events(LedgerEvent.CONVICTION)
    periods = [_find_liable_period(timeline, item, start_times) for item in convictions]
    costs = [0.0] * len(periods)
    for start_seconds, end_seconds in zip(start_times, end_times, strict=False):
        indexes = [
            index
            for index, (first_seconds, last_seconds) in enumerate(periods)
            if first_seconds < end_seconds and start_seconds <= last_seconds
        ]
        for index in indexes:
            costs[index] += ((end_seconds - start_seconds) / round_seconds - 1) / len(indexes)
    return [round(max(0, cost), 3) for cost in costs]


def compute_round_delays(timeline: Timeline, round_seconds: float) -> list[float]:
    """Return, from round 1 on, by how many round lengths each round has put the run further behind.

    A round that opens a little late keeps its deadline, so a delay that the next makes up is none.
    """
    start_times, end_times = _list_round_times(timeline)
    lags = [
        (end - start_times[0]) / round_seconds - count for count, end in enumerate(end_times, 1)
    ]
    lasting_lags = list(accumulate(reversed(lags), min))[::-1]
    return [later - earlier for earlier, later in pairwise([0, *lasting_lags])]


def _list_round_times(timeline: Timeline) -> tuple[list[float], list[float]]:
    """Return when each round first opened, and when the next one did or the last one committed."""
    first_openings = {
        item.round_number: item.observed_seconds
        for item in reversed(timeline.list_events(LedgerEvent.OPEN))
    }
    commits = timeline.list_events(LedgerEvent.COMMIT)
    start_times = sorted(first_openings.values())
    return start_times, [*start_times[1:], *(item.observed_seconds for item in commits[-1:])]


def _find_liable_period(
    timeline: Timeline, conviction: TimedEvent, start_times: Sequence[float]
) -> tuple[float, float]:
    verdict_seconds = conviction.observed_seconds
    last_opened_round = sum(seconds <= verdict_seconds for seconds in start_times)
    finalizations = timeline.list_events(LedgerEvent.FINALIZE)[last_opened_round - 1 :]
    return verdict_seconds, finalizations[0].observed_seconds if finalizations else float("inf")
