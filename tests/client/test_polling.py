"""How long a poll waits beyond a round's deadline."""

import asyncio
from contextlib import closing
from random import Random
from types import SimpleNamespace

import pytest

from roundledger.client.calls.session import Session
from roundledger.client.duties.participant import MAX_HEDGE_MS, compute_min_hedge_ms
from roundledger.client.duties.polling import DutyPoller
from tests.simulation.loop import SimulatedLoop

ROUND_MS = 5_000


@pytest.mark.parametrize(
    ("opening_delays_ms", "expected_margin_ms"),
    [([20, 20], 100), ([400, 600], 600), ([20, 3_000], 100), ([9_000, 9_000], 1_600)],
)
def test_a_poll_outlasts_the_usual_commit_but_not_an_outage(opening_delays_ms, expected_margin_ms):
    delays_ms, requests = [0, *opening_delays_ms, 0], []

    async def select_replica(_, request, **options):
        await asyncio.sleep((ROUND_MS + delays_ms[len(requests)]) / 1000)
        requests.append(request)
        assignment = SimpleNamespace(round_number=len(requests), remaining_ms=ROUND_MS)
        return "a", SimpleNamespace(version=0, assignment=assignment, busy_replica_name=None)

    session = SimpleNamespace(pause_count=0, min_hedge_ms=100, select_replica=select_replica)
    poller = DutyPoller(session, presence=None)
    with closing(SimulatedLoop()) as loop:
        for _ in delays_ms:
            loop.run_until_complete(poller.fetch_duties(None))
    assert requests[-1].wait_ms == ROUND_MS + expected_margin_ms


@pytest.mark.parametrize(
    ("round_ms", "start_host_count", "host_count", "expected_ms"),
    [
        (5_000, 1, 300, 100),
        (5_000, 1, 6_000, 1_000),
        (5_000, 6_000, 0, 1_000),
        (90_000, 1, 6_000, 1_800),
        (5_000, 1, 10**9, MAX_HEDGE_MS),
    ],
)
def test_hedge_delay_grows_only_for_a_fleet_that_takes_longer_to_answer(
    round_ms, start_host_count, host_count, expected_ms
):
    policy = SimpleNamespace(round_ms=round_ms, start_host_count=start_host_count)
    manifest = SimpleNamespace(policy=policy, replica_keys=[b""] * 3)
    assert compute_min_hedge_ms(manifest, host_count) == expected_ms


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="two hedge delays exceed a slow host's spare time"
)
def test_silent_replica_delays_the_next_round_by_less_than_a_due_hosts_spare_time():
    """A slot is due if its host needs at most 85% of the round."""
    round_ms, names = 20_000, [f"replica-{index}" for index in range(5)]
    policy = SimpleNamespace(round_ms=round_ms, start_host_count=20_000)

    async def call(node_name, endpoint, request, *, timeout_ms):
        if request.known_version and node_name == poller.source_name:
            await asyncio.Event().wait()
        assignment = SimpleNamespace(round_number=1, remaining_ms=round_ms)
        return SimpleNamespace(version=1, assignment=assignment, busy_replica_name=None)

    session = Session(SimpleNamespace(call=call), names, Random(0))
    session.min_hedge_ms = compute_min_hedge_ms(SimpleNamespace(policy=policy, replica_keys=names))
    poller = DutyPoller(session, presence=None)
    poller._verify_base = lambda duties: None
    with closing(SimulatedLoop()) as loop:
        start_seconds = loop.time()
        for _ in range(2):
            loop.run_until_complete(poller.fetch_duties(None))
        assert 1000 * (loop.time() - start_seconds) - round_ms <= 0.15 * round_ms
