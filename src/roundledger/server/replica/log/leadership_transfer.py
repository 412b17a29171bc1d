"""Moves the leadership to a replica that reaches a majority sooner, or has more connections."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from statistics import median_low

from roundledger.concurrency import TaskScope, get_monotonic_ms, run_concurrently
from roundledger.consensus.status import ReplicaState
from roundledger.protocol.api.common import Empty
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import RequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole, Service, Transport
from roundledger.server.replica.log import endpoints
from roundledger.server.replica.log.replicated_log import ReplicatedLog

PROBE_INTERVAL_MS = 500
# Consecutive ones. A round's burst of uploads and audits delays any leader for about a second.
MIN_SLOW_PROBE_COUNT = 3
MAX_PERIOD_MS = 120_000
PING_TIMEOUT_MS = 1_000
SAMPLE_COUNT = 11
SAMPLE_INTERVAL_MS = 100
# The leader's latency must exceed the successor's by this factor plus this margin.
LATENCY_FACTOR = 1.5
LATENCY_MARGIN_MS = 40
# The margin grows with the fleet, which occupies any leader more than its followers.
HOSTS_PER_MARGIN_MS = 15
# A leader whose own process is the delay needs a successor whose machine computes this much faster.
WORK_FACTOR = 2
WAKEUPS_PER_PING = 3
WORK_TEST_INTERVAL_MS = 5_000
# A leader that loses both of these of ledger time in one period is slow, whatever its pings take.
MAX_DELAY_MS = 2_000
MAX_DELAY_PERIOD_FRACTION = 1 / 50
# Load makes any leader slow. A transfer that soon leads to another has gained nothing, so the
# next tenure is this many times longer.
TENURE_FACTOR = 4
MIN_TENURE_MS = 5_000
MAX_TENURE_MS = 1_800_000
# Within that tenure, a leader yields only if it is slower than its predecessor was, by
# `LATENCY_FACTOR` plus this many margins.
EARLY_MARGIN_COUNT = 2
# The leader takes no proposals while its successor catches up, for at most this long or
# this many margins.
TRANSFER_TIMEOUT_MS = 1_000
MARGINS_PER_TRANSFER = 3
# Before the first transfer for a broken connection. It doubles with each further one, because the
# successor may be unable to keep the leadership.
MIN_CONNECTION_DELAY_MS = 3_000
# A probe of a connection makes two round trips.
CONNECTION_TIMEOUT_MS = 2 * PING_TIMEOUT_MS
# Longer than the probes need to notice that a connection works again.
MAX_DISCONNECTED_MS = 3_000

logger = logging.getLogger(__name__)


async def _take_median(measure_ms: Callable[[], Awaitable[int]]) -> int:
    async def take_sample(sample_index: int) -> int:
        await asyncio.sleep(sample_index * SAMPLE_INTERVAL_MS / 1000)
        return await measure_ms()

    return median_low(await run_concurrently(map(take_sample, range(SAMPLE_COUNT))))


class _DelayMonitor:
    """Sums the lost ledger time over consecutive periods of one term."""

    def __init__(self, get_delayed_ms: Callable[[], int], get_period_ms: Callable[[], int]) -> None:
        self._get_delayed_ms = get_delayed_ms
        self._get_period_ms = get_period_ms
        self._start_ms, self._start_delayed_ms = get_monotonic_ms(), 0

    def take_excess(self) -> bool:
        """Return whether the present period has lost too much. That starts the next one."""
        now_ms, delayed_ms = get_monotonic_ms(), self._get_delayed_ms()
        period_ms = self._get_period_ms()
        max_delay_ms = max(MAX_DELAY_MS, MAX_DELAY_PERIOD_FRACTION * period_ms)
        is_exceeded = delayed_ms - self._start_delayed_ms >= max_delay_ms
        if is_exceeded or now_ms - self._start_ms >= period_ms:
            self._start_ms, self._start_delayed_ms = now_ms, delayed_ms
        return is_exceeded


class LeadershipTransfer:
    def __init__(
        self,
        log: ReplicatedLog,
        transport: Transport,
        service: Service,
        count_hosts: Callable[[], int],
        min_margin_ms: int = 0,
        get_period_ms: Callable[[], int] = int,
        measure_work_ms: Callable[[], int] = int,
        get_delayed_ms: Callable[[], int] = int,
    ) -> None:
        """Load comes in bursts with the period `get_period_ms`, so shorter delays do not count.

        `measure_work_ms` blocks for a fixed computation, and returns its duration.
        `get_delayed_ms` returns the ledger time that this leader has lost in its term.
        """
        self._get_delayed_ms = get_delayed_ms
        self._measure_work_ms = measure_work_ms
        self._next_work_test_ms = 0
        self._get_period_ms = get_period_ms
        self._log = log
        self._transport = transport
        self._count_hosts = count_hosts
        self._min_margin_ms = max(LATENCY_MARGIN_MS, min_margin_ms)
        # The latest request to lead.
        self._request: endpoints.TakeOverRequest | None = None
        service.bind(endpoints.PING, self._answer_ping)
        service.bind(endpoints.MEASURE_LATENCY, self._report_latency)
        service.bind(endpoints.MEASURE_WORK, self._report_work)
        service.bind(endpoints.COUNT_CONNECTIONS, self._report_connections)
        service.bind(endpoints.TAKE_OVER, self._take_over)

    @property
    def _peer_names(self) -> dict[int, str]:
        """Of the other voters, by index."""
        indexes = (i for i in self._log.voter_indexes if i != self._log.replica_index)
        return {index: NodeRole.REPLICA.format_name(index) for index in indexes}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_connections())
            tasks.create_task(self._yield_while_disconnected())
            while True:
                await asyncio.sleep(PROBE_INTERVAL_MS / 1000)
                if self._peer_names:
                    await self._watch_term(self._log.term)

    async def leave_leadership(self) -> None:
        """Try once to transfer the leadership to the active voter with the longest log."""
        status, peer_names = self._log.get_status(), self._peer_names
        candidates = [
            (health.durable_index or 0, index)
            for index, health in enumerate(status.replicas)
            if index in peer_names and health.state is ReplicaState.ACTIVE
        ]
        if candidates:
            request = endpoints.TakeOverRequest(status.term, MIN_TENURE_MS, PING_TIMEOUT_MS)
            await self._transfer_leadership(max(candidates)[1], request)

    def _list_connection_states(self) -> list[bool]:
        return list(map(self._log.router.is_connected, self._log.list_unsuspended_indexes()))

    async def _yield_while_disconnected(self) -> None:
        """Reports, forwarded requests and state checks need direct calls in both directions."""
        disconnected_ms = 0
        while True:
            await asyncio.sleep(PROBE_INTERVAL_MS / 1000)
            majority = compute_majority(len(self._log.voter_indexes))
            is_connected = (
                not self._log.is_leader or sum(self._list_connection_states()) >= majority
            )
            disconnected_ms = 0 if is_connected else disconnected_ms + PROBE_INTERVAL_MS
            if disconnected_ms >= MAX_DISCONNECTED_MS:
                logger.warning("yielding: no majority has direct connections with this leader")
                self._log.yield_leadership()

    async def _watch_connections(self) -> None:
        """A follower that cannot call its leader serves nobody, and some reads need two replies."""
        log, delay_ms, transfer_ms = self._log, MIN_CONNECTION_DELAY_MS, get_monotonic_ms()
        broken_ms = 0
        while True:
            await asyncio.sleep(PROBE_INTERVAL_MS / 1000)
            if get_monotonic_ms() - transfer_ms > 2 * MAX_TENURE_MS:
                delay_ms = MIN_CONNECTION_DELAY_MS
            is_broken = log.is_ready_leader() and not all(self._list_connection_states())
            broken_ms = broken_ms + PROBE_INTERVAL_MS if is_broken else 0
            if broken_ms < delay_ms:
                continue
            term, broken_ms = log.term, 0
            if (index := await self._find_better_connected_peer()) is not None:
                logger.warning(
                    "transferring its leadership to replica %d, which has more connections", index
                )
                request = endpoints.TakeOverRequest(term, MIN_TENURE_MS, PING_TIMEOUT_MS)
                await self._transfer_leadership(index, request)
                delay_ms, transfer_ms = min(2 * delay_ms, MAX_TENURE_MS), get_monotonic_ms()

    async def _find_better_connected_peer(self) -> int | None:
        """Only a higher count qualifies, so a replica that can call nobody deposes no leader."""
        peer_names = self._peer_names
        counts = await run_concurrently(map(self._fetch_connection_count, peer_names.values()))
        best_count, best_index = max(zip(counts, peer_names, strict=True))
        # Measured last, so that a connection that has just recovered causes no transfer.
        own_count = await self._log.router.count_connections(CONNECTION_TIMEOUT_MS)
        return best_index if best_count > own_count else None

    async def _fetch_connection_count(self, name: str) -> int:
        try:
            reply = await self._transport.call(
                name, endpoints.COUNT_CONNECTIONS, Empty(), timeout_ms=2 * CONNECTION_TIMEOUT_MS
            )
        except RequestError:
            return 0
        return reply.peer_count

    async def _watch_term(self, term: int) -> None:
        log, start_ms = self._log, get_monotonic_ms()
        min_tenure_ms, previous_ms = MIN_TENURE_MS // TENURE_FACTOR, PING_TIMEOUT_MS
        if self._request and self._request.term + 1 == term:
            min_tenure_ms, previous_ms = self._request.min_tenure_ms, self._request.latency_ms
        slow_count, fast_ms = 0, start_ms
        delays = _DelayMonitor(self._get_delayed_ms, self._get_period_ms)
        while log.is_leader and log.term == term:
            await asyncio.sleep(PROBE_INTERVAL_MS / 1000)
            tenure_ms, max_ms = get_monotonic_ms() - start_ms, self._get_margin_ms()
            if tenure_ms < min_tenure_ms:
                max_ms = EARLY_MARGIN_COUNT * max_ms + int(LATENCY_FACTOR * previous_ms)
            latency_ms = await self._ping_majority()
            slow_count = slow_count + 1 if latency_ms > self._get_margin_ms() else 0
            fast_ms = fast_ms if slow_count else get_monotonic_ms()
            is_brief = get_monotonic_ms() - fast_ms < min(self._get_period_ms(), MAX_PERIOD_MS)
            is_slow = latency_ms > max_ms and slow_count >= MIN_SLOW_PROBE_COUNT and not is_brief
            is_delaying = delays.take_excess() and tenure_ms >= min_tenure_ms
            if not (is_slow or is_delaying):
                continue
            own_ms, local_ms, best_ms, best_index = await self._compare_latencies()
            limit_ms = max(max_ms, LATENCY_FACTOR * best_ms + self._get_margin_ms())
            # The leader's own work would delay a successor as much, unless its machine is faster.
            if (is_slow and own_ms - local_ms > limit_ms) or (
                (is_delaying or own_ms > limit_ms) and await self._has_faster_machine(best_index)
            ):
                logger.warning(
                    "transferring its leadership to replica %d, "
                    "which reaches a majority in %d ms, not %d ms",
                    *(best_index, best_ms, own_ms),
                )
                next_tenure_ms = min(TENURE_FACTOR * min_tenure_ms, MAX_TENURE_MS)
                if tenure_ms >= TENURE_FACTOR * min_tenure_ms:
                    next_tenure_ms = MIN_TENURE_MS
                await self._transfer_leadership(
                    best_index, endpoints.TakeOverRequest(term, next_tenure_ms, own_ms)
                )

    def _get_margin_ms(self) -> int:
        return self._min_margin_ms + self._count_hosts() // HOSTS_PER_MARGIN_MS

    async def _compare_latencies(self) -> tuple[int, int, int, int]:
        """Return this replica's latency and local delay, and the best peer's latency and index."""
        peer_names = self._peer_names
        own_ms, local_ms, *peer_latencies_ms = await run_concurrently(
            [
                self._measure_latency(),
                _take_median(self._measure_local_delay),
                *map(self._fetch_latency, peer_names.values()),
            ]
        )
        return own_ms, local_ms, *min(zip(peer_latencies_ms, peer_names, strict=True))

    async def _has_faster_machine(self, peer_index: int) -> bool:
        if get_monotonic_ms() < self._next_work_test_ms:
            return False
        self._next_work_test_ms = get_monotonic_ms() + WORK_TEST_INTERVAL_MS
        name = NodeRole.REPLICA.format_name(peer_index)
        call = self._transport.call(
            name, endpoints.MEASURE_WORK, Empty(), timeout_ms=WORK_TEST_INTERVAL_MS
        )
        with suppress(RequestError):
            own, peer = await run_concurrently([self._report_work(Empty()), call])
            logger.info(
                "this leader is slow; a computation takes %d ms here, and %d ms on replica %d",
                *(own.work_ms, peer.work_ms, peer_index),
            )
            return own.work_ms > WORK_FACTOR * peer.work_ms
        return False

    async def _transfer_leadership(
        self, successor_index: int, request: endpoints.TakeOverRequest
    ) -> None:
        log, name = self._log, NodeRole.REPLICA.format_name(successor_index)
        timeout_ms = max(TRANSFER_TIMEOUT_MS, MARGINS_PER_TRANSFER * self._get_margin_ms())
        with suppress(RequestError, TimeoutError):
            async with (
                asyncio.timeout(timeout_ms / 1000),
                log.pause_proposals(request.term, successor_index),
            ):
                await self._transport.call(
                    name, endpoints.TAKE_OVER, request, timeout_ms=timeout_ms
                )
                while log.term == request.term:
                    await log.wait_for_change()

    async def _fetch_latency(self, name: str) -> int:
        timeout_ms = SAMPLE_COUNT * SAMPLE_INTERVAL_MS + PING_TIMEOUT_MS
        try:
            reply = await self._transport.call(
                name, endpoints.MEASURE_LATENCY, Empty(), timeout_ms=timeout_ms
            )
        except RequestError:
            return PING_TIMEOUT_MS
        return reply.quorum_latency_ms

    async def _measure_latency(self) -> int:
        return await _take_median(self._ping_majority)

    async def _measure_local_delay(self) -> int:
        """Take as many turns of this process's event loop as a ping does, without the network."""
        start_ms = get_monotonic_ms()
        for _ in range(WAKEUPS_PER_PING):
            await asyncio.sleep(0.001)
        return get_monotonic_ms() - start_ms

    async def _ping_majority(self) -> int:
        """Return the milliseconds until a majority has answered, at most `PING_TIMEOUT_MS`."""
        start_ms, replies = get_monotonic_ms(), asyncio.Semaphore(0)

        async def send_ping(name: str) -> None:
            with suppress(RequestError):
                await self._transport.call(
                    name, endpoints.PING, Empty(), timeout_ms=PING_TIMEOUT_MS
                )
                replies.release()

        with suppress(TimeoutError):
            async with asyncio.timeout(PING_TIMEOUT_MS / 1000), TaskScope() as scope:
                for name in self._peer_names.values():
                    scope.create_task(send_ping(name))
                for _ in range((len(self._peer_names) + 1) // 2):
                    await replies.acquire()
        return min(get_monotonic_ms() - start_ms, PING_TIMEOUT_MS)

    async def _answer_ping(self, _: Empty) -> Empty:
        return Empty()

    async def _report_latency(self, _: Empty) -> endpoints.LatencyReply:
        latency_ms = await self._measure_latency()
        self._require_serving()
        return endpoints.LatencyReply(latency_ms)

    async def _report_work(self, _: Empty) -> endpoints.WorkReply:
        return endpoints.WorkReply(await asyncio.to_thread(self._measure_work_ms))

    async def _report_connections(self, _: Empty) -> endpoints.ConnectionsReply:
        peer_count = await self._log.router.count_connections(CONNECTION_TIMEOUT_MS)
        self._require_serving()
        return endpoints.ConnectionsReply(peer_count)

    def _require_serving(self) -> None:
        if not self._log.is_available():
            raise UnavailableError("a replica that does not serve cannot take over")

    async def _take_over(self, request: endpoints.TakeOverRequest) -> Empty:
        self._request = request
        self._log.take_over(request.term)
        return Empty()
