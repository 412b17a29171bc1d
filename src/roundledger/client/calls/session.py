"""Calls that survive node failures: failover, hedged requests and backoff over any `Transport`.

Every endpoint is idempotent, so a request may be in flight at several nodes at once.
"""

import asyncio
import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container, Iterable, Sequence
from dataclasses import replace
from functools import partial
from random import Random
from statistics import median_low
from typing import Any, Generic, cast

from msgspec import Struct, structs

from roundledger.client.calls.call_schedule import (
    MAX_BACKOFF_MS,
    MAX_TIMER_DELAY_MS,
    Attempt,
    CallSchedule,
    CallTimeoutError,
    CallTiming,
)
from roundledger.client.calls.retry_policy import Reaction, RetryPolicy, get_retry_policy
from roundledger.concurrency import get_monotonic_ms
from roundledger.network.node_health import NodeHealth
from roundledger.protocol.groups import GroupIndexes
from roundledger.protocol.replies import Position, RequestError, RoundClosedError, UnavailableError
from roundledger.protocol.rpc import (
    Endpoint,
    ReplyT,
    RequestT,
    Transport,
    connection_listener,
    progress_listener,
)

DEFAULT_MIN_HEDGE_MS = 1_000
DEFAULT_SUSPICION_MS = 20_000
# On full links, a lost packet delays a reply by about this much.
CONGESTED_MIN_HEDGE_MS = 1_000
# There, a node also delays the start of a download by up to this.
CONGESTED_DOWNLOAD_HEDGE_MS = 5_000
STALL_MEMORY_MS = 60_000
LATENCY_SAMPLE_COUNT = 7
HEDGE_LATENCY_FACTOR = 3
# One replica may hold a wrong value, so what a client cannot undo rests on this many.
WITNESS_COUNT = 2


class KnownGroups:
    """The members of each group, as one session has last read them."""

    def __init__(self) -> None:
        # Empty until then.
        self.indexes: GroupIndexes = ()
        self.log_index = 0
        self.refresh_start_ms = -math.inf
        self.lock = asyncio.Lock()


class Session:
    """One client's view of a cluster: the highest position seen, latencies and suspect nodes.

    Clients with consecutive values of `affinity` spread evenly over the nodes, also after a
    failure. A call raises `UnavailableError` once attempts have failed for `retry_timeout_ms`;
    with None, it retries until it is cancelled.
    """

    def __init__(
        self,
        transport: Transport,
        replica_names: Sequence[str],
        random: Random,
        *,
        affinity: int | None = None,
        retry_timeout_ms: int | None = None,
    ) -> None:
        self.transport = transport
        self.replica_names = replica_names
        self.random = random
        self.groups = KnownGroups()
        self.retry_timeout_ms = retry_timeout_ms
        self.min_hedge_ms: float = DEFAULT_MIN_HEDGE_MS
        self.max_backoff_ms: float = MAX_BACKOFF_MS
        # The nodes that failed or were overdue, and those among them that timed out.
        self.suspects = NodeHealth(DEFAULT_SUSPICION_MS, random)
        self._stalls = NodeHealth(STALL_MEMORY_MS)
        # The servers' links are full, so uploads need turns, and a hedge would only add load.
        self.is_congested = False
        # It is tried after the other nodes, but before suspect ones.
        self.busy_node_name: str | None = None
        self.position = Position(epoch=0, log_index=0)
        # Increases when a call notices a pause. A reply that was read after one may be old.
        self.pause_count = 0
        # Called with each failed attempt that will be retried.
        self.on_retry: Callable[[Exception], None] | None = None
        # By endpoint name: the replies of nodes that lack an immutable object.
        self.not_found_counts: Counter[str] = Counter()
        self.set_affinity(random.getrandbits(32) if affinity is None else affinity)
        self._latencies_ms: defaultdict[str, deque[float]] = defaultdict(
            lambda: deque(maxlen=LATENCY_SAMPLE_COUNT)
        )

    async def call_replica(
        self,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        hedge_ms: float | None = None,
        *,
        verify_reply: Callable[[ReplyT], object] | None = None,
    ) -> ReplyT:
        return await self.call(
            self.replica_names,
            endpoint,
            request,
            hedge_ms=hedge_ms,
            rotation=self._replica_rotation,
            verify_reply=verify_reply,
        )

    async def select_replica(
        self,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        hedge_ms: float | None = None,
        excluded_names: Container[str] = (),
        refusal_types: tuple[type[RequestError], ...] = (),
        refusal_count: int = WITNESS_COUNT,
        verify_reply: Callable[[ReplyT], object] | None = None,
    ) -> tuple[str, ReplyT]:
        """Return the name and the reply of the first replica outside `excluded_names` to answer.

        An error of `refusal_types` is raised only once `refusal_count` replicas, or all, sent one.
        """

        def list_names() -> list[str]:
            ordered_names = self._order_nodes(self.replica_names, self._replica_rotation)
            return [name for name in ordered_names if name not in excluded_names]

        policy = replace(
            get_retry_policy(endpoint), refusal_types=refusal_types, refusal_count=refusal_count
        )
        schedule = self._create_schedule(
            list_names(), endpoint, request, policy, hedge_ms, math.inf
        )
        call = _Call(self, self.transport, schedule, endpoint, request, verify_reply)
        return await call.run(list_names)

    async def call(
        self,
        node_names: Sequence[str],
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        hedge_ms: float | None = None,
        deadline_ms: float = math.inf,
        rotation: int = 0,
        verify_reply: Callable[[ReplyT], object] | None = None,
        transport: Transport | None = None,
    ) -> ReplyT:
        """Return the first reply of any of `node_names` for which `verify_reply` does not raise.

        The request's `min_log_index` is raised to the highest index seen. A second node is asked
        after `hedge_ms`, by default the request's `wait_ms` plus `min_hedge_ms`, or later if
        recent calls were slow and the time `deadline_ms` allows it. `rotation` shifts the preferred
        node. `transport` replaces the session's own.
        """
        names, policy = self._order_nodes(node_names, rotation), get_retry_policy(endpoint)
        schedule = self._create_schedule(names, endpoint, request, policy, hedge_ms, deadline_ms)
        call = _Call(self, transport or self.transport, schedule, endpoint, request, verify_reply)
        return (await call.run(node_names.__iter__))[1]

    def set_affinity(self, affinity: int) -> None:
        self._affinity = affinity
        self._replica_rotation = _compute_replica_rotation(affinity, len(self.replica_names) or 1)

    def forget_position(self) -> None:
        self.position = Position(epoch=0, log_index=0)

    def observe_position(self, position: Position | None) -> None:
        if position is not None and position.log_index > self.position.log_index:
            self.position = position

    def suspect_node(self, node_name: str) -> None:
        self.suspects.suspect_node(node_name, get_monotonic_ms())

    def suspect_preferred_replica(self) -> None:
        self.suspect_node(self._order_nodes(self.replica_names, self._replica_rotation)[0])

    def record_latency(self, endpoint_name: str, latency_ms: float) -> None:
        self._latencies_ms[endpoint_name].append(latency_ms)

    def estimate_slow_latency_ms(self, endpoint_name: str) -> float:
        """Use the median, which follows sustained overload and ignores a single failover."""
        samples = self._latencies_ms[endpoint_name]
        return HEDGE_LATENCY_FACTOR * median_low(samples) if samples else 0

    def _create_schedule(
        self,
        node_names: list[str],
        endpoint: Endpoint[Any, Any],
        request: object,
        policy: RetryPolicy,
        hedge_ms: float | None,
        deadline_ms: float,
    ) -> CallSchedule:
        min_hedge_ms = self.min_hedge_ms
        if self.is_congested:
            policy = replace(policy, hedges_slow_transfers=False)
            is_download = endpoint.route and endpoint.route.immutable
            delay_ms = CONGESTED_DOWNLOAD_HEDGE_MS if is_download else CONGESTED_MIN_HEDGE_MS
            min_hedge_ms = max(min_hedge_ms, delay_ms)
        timing = CallTiming(
            getattr(request, "wait_ms", 0),
            hedge_ms,
            min_hedge_ms,
            self.estimate_slow_latency_ms(endpoint.name)
            or self.estimate_slow_latency_ms(policy.similar_endpoint_name),
            deadline_ms,
            self.max_backoff_ms,
            self.retry_timeout_ms,
        )
        return CallSchedule(
            node_names, policy, timing, self.suspects, self._stalls, self.random, get_monotonic_ms()
        )

    def _order_nodes(self, node_names: Sequence[str], rotation: int) -> list[str]:
        """Decode the affinity as a permutation, then move busy and suspect nodes to the end."""
        remaining, ordered, code = list(node_names), [], self._affinity + rotation
        while remaining:
            code, index = divmod(code, len(remaining))
            ordered.append(remaining.pop(index))
        if self.busy_node_name:
            ordered.sort(key=lambda name: name == self.busy_node_name)
        return self.suspects.sort_nodes(ordered, get_monotonic_ms())


def _compute_replica_rotation(affinity: int, replica_count: int) -> int:
    """Spread one aggregator's clients over all replicas, so that a late replica cannot idle it."""
    block_index, node_index = divmod(affinity, replica_count)
    return (node_index + block_index) % replica_count - node_index


class _Call(Generic[RequestT, ReplyT]):
    """Drives a schedule with tasks and one timer. The caller resumes only for the outcome."""

    def __init__(
        self,
        session: Session,
        transport: Transport,
        schedule: CallSchedule,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        verify_reply: Callable[[ReplyT], object] | None,
    ) -> None:
        self._session, self._transport, self._schedule = session, transport, schedule
        self._endpoint, self._request, self._verify_reply = endpoint, request, verify_reply
        self._loop = asyncio.get_running_loop()
        self._outcome: asyncio.Future[tuple[str, ReplyT]] = self._loop.create_future()
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due_ms = math.inf

    async def run(self, list_names: Callable[[], Iterable[str]]) -> tuple[str, ReplyT]:
        """Return the name of the node that answered, and its reply.

        `list_names` is called after each failure, because the owner can replace nodes meanwhile.
        """
        self._list_names = list_names
        try:
            self._start_due_attempts(get_monotonic_ms())
            return await self._outcome
        except asyncio.CancelledError:
            self._schedule.record_cancellation(get_monotonic_ms(), self._session.min_hedge_ms)
            raise
        finally:
            self._cancel_timer()
            for task in self._tasks.values():
                task.cancel()
            self._tasks.clear()  # A cancelled task refers to this call through its traceback.

    def _cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer, self._timer_due_ms = None, math.inf

    def _detect_pause(self, now_ms: float) -> None:
        if now_ms > self._timer_due_ms + MAX_TIMER_DELAY_MS:
            self._session.pause_count += 1

    def _start_due_attempts(self, now_ms: float, fired_ms: float = -math.inf) -> None:
        """Set the timer for the rest. The one for `fired_ms` may have fired slightly early."""
        self._cancel_timer()
        while planned := self._schedule.find_next_attempt():
            node_name, due_ms = planned
            if due_ms > max(now_ms, fired_ms):
                self._timer_due_ms = due_ms
                self._timer = self._loop.call_later((due_ms - now_ms) / 1000, self._handle_timer)
                return
            if silent_task := self._tasks.get(node_name):
                silent_task.cancel()
            attempt = self._schedule.start_attempt(node_name, now_ms)
            self._tasks[node_name] = self._loop.create_task(self._run_attempt(node_name, attempt))

    def _handle_timer(self) -> None:
        if not self._outcome.done():
            now_ms = get_monotonic_ms()
            self._detect_pause(now_ms)
            self._schedule.record_timer(now_ms - self._timer_due_ms, now_ms)
            self._start_due_attempts(now_ms, self._timer_due_ms)

    def _record_progress(self, node_name: str, cap_delay_ms: float) -> None:
        self._schedule.record_progress(node_name, cap_delay_ms, get_monotonic_ms())

    def _record_connection(self) -> None:
        self._schedule.record_connection(get_monotonic_ms())

    async def _run_attempt(self, node_name: str, attempt: Attempt) -> None:
        session, pause_count = self._session, self._session.pause_count
        try:
            reply = await self._send_request(node_name, attempt)
        except asyncio.CancelledError:
            return  # A cancelled task would keep the request in a reference cycle.
        except Exception as error:
            if not self._outcome.done():
                self._handle_failure(node_name, error)
            return
        if not self._outcome.done():
            del self._tasks[node_name]
            self._detect_pause(now_ms := get_monotonic_ms())
            latency_ms = self._schedule.record_reply(node_name, now_ms)
            if latency_ms >= 0 and session.pause_count == pause_count:
                session.record_latency(self._endpoint.name, latency_ms)
            self._outcome.set_result((node_name, reply))

    async def _send_request(self, node_name: str, attempt: Attempt) -> ReplyT:
        session, request = self._session, self._request
        progress_listener.set(partial(self._record_progress, node_name))
        connection_listener.set(self._record_connection)
        changes: dict[str, Any] = {}
        if getattr(request, "min_log_index", math.inf) < session.position.log_index:
            changes["min_log_index"] = session.position.log_index
        if getattr(request, "wait_ms", 0) > attempt.wait_ms:
            changes["wait_ms"] = attempt.wait_ms
        if changes:
            request = cast(RequestT, structs.replace(cast(Struct, request), **changes))
        reply = await self._transport.call(
            node_name, self._endpoint, request, timeout_ms=attempt.timeout_ms
        )
        if self._verify_reply:
            self._verify_reply(reply)
        session.observe_position(getattr(reply, "position", None))
        return reply

    def _handle_failure(self, node_name: str, error: Exception) -> None:
        del self._tasks[node_name]
        session, now_ms = self._session, get_monotonic_ms()
        reaction = self._schedule.policy.classify_error(error)
        if reaction is Reaction.SEARCH:
            session.not_found_counts[self._endpoint.name] += 1
        elif reaction is Reaction.RAISE and isinstance(error, RequestError):
            session.observe_position(error.position)
        if isinstance(error, RoundClosedError):  # The seal has cancelled the upload.
            self._schedule.record_cancellation(now_ms, session.min_hedge_ms)
        self._schedule.add_nodes(self._list_names(), now_ms)
        try:
            self._schedule.record_failure(node_name, error, now_ms)
            if session.on_retry and reaction is not Reaction.SEARCH:
                session.on_retry(error)
        except CallTimeoutError as timeout:
            final_error = UnavailableError(f"{self._endpoint.name} {timeout}")
            final_error.__cause__ = error
            self._outcome.set_exception(final_error)
        except Exception as raised_error:
            self._outcome.set_exception(raised_error)
        else:
            self._start_due_attempts(now_ms)
