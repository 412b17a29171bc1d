"""Many load balancers and CDNs end a request after 30 s."""

from roundledger.concurrency import get_monotonic_ms
from roundledger.server.polls import ParkedPolls
from tests.aggregator.cluster import run_simulated

PROXY_TIMEOUT_MS = 30_000


@run_simulated
async def test_poll_ends_before_a_proxys_default_timeout():
    start_ms = get_monotonic_ms()
    await ParkedPolls().park_poll("key", 10 * PROXY_TIMEOUT_MS)
    assert PROXY_TIMEOUT_MS // 2 < get_monotonic_ms() - start_ms < PROXY_TIMEOUT_MS - 2000
