"""The figures that leave out the start and the end of a run."""

from roundledger.harness.loadtest.reader_process import Operation, ReadLatency
from roundledger.harness.loadtest.report import Distribution, SteadyState, summarize_steady_state
from roundledger.harness.loadtest.scenario import LedgerEvent
from roundledger.harness.loadtest.timeline import TimedEvent, Timeline


def build_timeline(*events):
    timeline = Timeline(None)
    timeline.events = [TimedEvent(LedgerEvent(name), 1, 0, time, 0, 0) for name, time in events]
    return timeline


def test_only_the_commits_after_the_first_finalization_and_the_reads_between_them_count():
    start = [("commit", 1), ("commit", 9), ("finalize", 10), ("commit", 11)]
    latencies = [ReadLatency(Operation.STATUS, time, time / 100, False) for time in (5, 12, 17)]
    assert summarize_steady_state(build_timeline(*start), latencies) is None
    timeline = build_timeline(*start, ("commit", 13), ("commit", 16), ("finalize", 20))
    assert summarize_steady_state(timeline, latencies) == SteadyState(
        5, Distribution(2, 2, 3, 3), {"status": Distribution(1, 0.12, 0.12, 0.12)}
    )
