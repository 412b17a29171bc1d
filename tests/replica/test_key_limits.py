"""One key cannot make a node repeat work faster than the limit, and it delays no other key."""

import asyncio
from contextlib import suppress

import pytest
from msgspec.structs import replace

from roundledger.protocol.api import participation
from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.replies import InvalidRequestError, NotFoundError, Position
from roundledger.protocol.rpc import caller_address
from roundledger.server import key_limits
from roundledger.server.key_limits import KeyLimiter
from tests.client.scenarios import create_cluster, start_auditors
from tests.simulation.loop import SimulatedLoop

BURST_COUNT = 10
FLOOD_MS = 1_000


@pytest.fixture(autouse=True)
def reduce_burst(monkeypatch):
    monkeypatch.setattr(key_limits, "BURST_REQUEST_COUNT", BURST_COUNT)


def forge_poll(request):
    return replace(request, presence=replace(request.presence, signature=bytes(64)))


@pytest.mark.parametrize(
    ("endpoint", "edit_request"),
    [
        (participation.ENROLL, replace),
        (participation.POLL_DUTIES, replace),
        (participation.POLL_DUTIES, forge_poll),
        (participation.SUBMIT_PASSES, replace),
        (UPLOAD_STRIPE, replace),
    ],
)
def test_repeated_request_is_answered_at_the_limit(endpoint, edit_request):
    cluster, calls, replies = create_cluster(start_host_count=1), [], []

    def record_call(source, target, called_endpoint, request, reply):
        if called_endpoint is endpoint and source.startswith("participant"):
            calls.append((target, endpoint, edit_request(request)))

    async def repeat_call():
        transport = cluster.network.create_transport("flooder")
        while True:
            with suppress(InvalidRequestError):
                await transport.call(*calls[0], timeout_ms=30_000)
            replies.append(None)

    async def run_scenario():
        cluster.network.observe_call = record_call
        cluster.start_nodes()
        cluster.start_participant(0)
        start_auditors(cluster)
        await cluster.wait_for_state(lambda state: state.final_round)
        tasks = [asyncio.create_task(repeat_call()) for _ in range(30)]
        await asyncio.wait(tasks, timeout=FLOOD_MS / 1000)

    cluster.loop.run(run_scenario())
    expected_count = BURST_COUNT + FLOOD_MS // key_limits.REQUEST_INTERVAL_MS
    assert len(replies) == pytest.approx(expected_count, abs=5)


def test_exhausted_budget_delays_no_useful_request_and_no_other_caller():
    loop = SimulatedLoop()
    limiter = KeyLimiter(lambda: Position(0, round(loop.time())))

    async def measure_delay_ms(index, request_count=1, *, has_effect=False):
        start_seconds = loop.time()
        async with limiter.track_request(index, request_count) as tracked:
            tracked.has_effect = has_effect
        return round(1000 * (loop.time() - start_seconds))

    async def run_scenario():
        assert await measure_delay_ms(0, 10**6) == key_limits.MAX_DELAY_MS
        assert await measure_delay_ms(0, 10**6, has_effect=True) == 0
        assert await measure_delay_ms(1, BURST_COUNT) == 0
        assert await measure_delay_ms(1) == key_limits.REQUEST_INTERVAL_MS
        caller_address.set("another address")
        assert await measure_delay_ms(1, BURST_COUNT) == 0
        position = limiter.get_position()
        with pytest.raises(NotFoundError) as caught:
            async with limiter.track_request(1, 10**6):
                raise NotFoundError("no such header")
        assert caught.value.position == position != limiter.get_position()

    loop.run(run_scenario())
