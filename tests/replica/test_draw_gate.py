"""A challenge waits for the leader's draws only while its round cannot become final meanwhile."""

from types import SimpleNamespace

import pytest

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.contributions import Slot
from roundledger.protocol.entries import OpenDispute
from roundledger.server.replica.leader.draw_gate import MAX_PROPOSAL_DELAY_MS, DrawGate
from tests.aggregator.cluster import run_simulated
from tests.ledger.script import build_header

WINDOW_MS = 20_000


@pytest.mark.parametrize(
    ("time_ms", "expected_delay_ms"), [(0, MAX_PROPOSAL_DELAY_MS), (WINDOW_MS - 500, 0)]
)
def test_no_challenge_waits_at_the_end_of_its_window(time_ms, expected_delay_ms):
    state = SimpleNamespace(
        time_ms=time_ms,
        log_index=1,
        policy=SimpleNamespace(round_ms=4000),
        rounds={1: SimpleNamespace(window_start_ms=0)},
        get_window_ms=lambda _: WINDOW_MS,
    )
    header = build_header(Slot(1, bytes(32), 0), 0)
    command = OpenDispute(SimpleNamespace(body=SimpleNamespace(header=header)), None)

    async def measure_delay_ms():
        gate, start_ms = DrawGate(state), get_monotonic_ms()
        gate._contention_end_ms = start_ms + 1
        gate.request_draws()
        await gate.wait_for_turn(command)
        assert get_monotonic_ms() - start_ms == pytest.approx(expected_delay_ms, abs=2)

    run_simulated(measure_delay_ms)()
