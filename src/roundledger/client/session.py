"""Calls that survive node failures: failover, hedged requests and backoff over any `Transport`.

Every endpoint is idempotent, so a request may be in flight at several nodes at once. A slow
attempt is never aborted in favour of a new one: under overload, that would discard queued work.
"""

import asyncio
import math
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Container, Sequence
from functools import partial
from random import Random
from statistics import median_low
from typing import Any, Generic, cast

from msgspec import Struct, structs

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.api.stripes import GET_SUM, GET_UPDATES
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import (
    InProgressError,
    NotFoundError,
    Position,
    QueuedError,
    RequestError,
    UnavailableError,
)
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport, progress_listener

DEFAULT_MIN_HEDGE_MS = 1_000
# An attempt fails after this long without progress, beyond the request's own `wait_ms`.
STALL_TIMEOUT_MS = 20_000
# For this long after such a stall, a node gets less time to serve an object that others lack.
STALL_MEMORY_MS = 60_000
STALLED_NODE_TIMEOUT_MS = 1_000
MIN_BACKOFF_MS = 20
MAX_BACKOFF_MS = 2_000
# The backoff is this fraction of the time since the call's first failure.
BACKOFF_FRACTION = 1 / 3
DEFAULT_SUSPICION_MS = 20_000
LATENCY_SAMPLE_COUNT = 7
HEDGE_LATENCY_FACTOR = 3
# A timer that is later than this shows that the process was paused.
MAX_TIMER_DELAY_MS = 250
# One that is later than this shows a busy process, which may not have read the reply yet.
MAX_PROMPT_TIMER_DELAY_MS = 20
# Until one attempt must have reached a live node, each gets this share of the time to the deadline.
DEADLINE_HEDGE_FRACTION = 1 / 3
# After an upload's last visible progress, buffers on its path may still hold this many chunks.
MAX_BUFFERED_CHUNKS = 8
# After this many failed rebuilds, a node's `in_progress` counts as a failure too.
MAX_FAILED_PREPARATIONS = 2
# After this many broken transfers, a node's bytes no longer postpone the retry timeout.
MAX_BROKEN_TRANSFERS = 2
# One replica may hold a wrong value, so what a client cannot undo rests on this many.
WITNESS_COUNT = 2
# `export` records these objects as pruned, so half of a group must lack one before it is missing.
_EXPORT_ENDPOINT_NAMES = (GET_SUM.name, GET_UPDATES.name)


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
        self.retry_timeout_ms = retry_timeout_ms
        self.min_hedge_ms: float = DEFAULT_MIN_HEDGE_MS
        self.max_backoff_ms: float = MAX_BACKOFF_MS
        # A node that failed or is overdue is tried last for one to two times this long.
        self.suspicion_ms = DEFAULT_SUSPICION_MS
        # It is tried after the other nodes, but before suspect ones.
        self.busy_node_name: str | None = None
        self.position = Position(epoch=0, log_index=0)
        # Increases when a call notices a pause. A reply that was read after one may be old.
        self.pause_count = 0
        # Called with each failed attempt that will be retried.
        self.on_retry: Callable[[Exception], None] | None = None
        # By endpoint name: the replies of nodes that lack an immutable object.
        self.not_found_counts: Counter[str] = Counter()
        self.stalled_until_ms: dict[str, float] = {}
        self._affinity = random.getrandbits(32) if affinity is None else affinity
        self._replica_rotation = _compute_replica_rotation(self._affinity, len(replica_names) or 1)
        self._suspect_until_ms: dict[str, float] = {}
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
        ordered_names = self._order_nodes(self.replica_names, self._replica_rotation)
        names = [name for name in ordered_names if name not in excluded_names]
        call = _Call(
            self, names, endpoint, request, hedge_ms, math.inf, verify_reply, self.transport
        )
        call.refusal_types, call.refusal_count = refusal_types, min(refusal_count, len(names))
        reply = await call.run()
        return call.source_name, reply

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
        ordered_names = self._order_nodes(node_names, rotation)
        return await _Call(
            self,
            ordered_names,
            endpoint,
            request,
            hedge_ms,
            deadline_ms,
            verify_reply,
            transport or self.transport,
        ).run()

    def forget_position(self) -> None:
        self.position = Position(epoch=0, log_index=0)

    def observe_position(self, position: Position | None) -> None:
        if position is not None and position.log_index > self.position.log_index:
            self.position = position

    def suspect_node(self, node_name: str) -> None:
        duration_ms = self.suspicion_ms * self.random.uniform(1, 2)
        self._suspect_until_ms[node_name] = get_monotonic_ms() + duration_ms

    def suspect_preferred_replica(self) -> None:
        self.suspect_node(self._order_nodes(self.replica_names, self._replica_rotation)[0])

    def record_success(self, node_name: str, endpoint_name: str, latency_ms: float | None) -> None:
        self._suspect_until_ms.pop(node_name, None)
        self.stalled_until_ms.pop(node_name, None)
        if latency_ms is not None:
            self._latencies_ms[endpoint_name].append(latency_ms)

    def estimate_slow_latency_ms(self, endpoint_name: str) -> float:
        """Use the median, which follows sustained overload and ignores a single failover."""
        samples = self._latencies_ms[endpoint_name]
        return HEDGE_LATENCY_FACTOR * median_low(samples) if samples else 0

    def _order_nodes(self, node_names: Sequence[str], rotation: int) -> list[str]:
        """Decode the affinity as a permutation, then move busy and suspect nodes to the end."""
        remaining, ordered, code = list(node_names), [], self._affinity + rotation
        while remaining:
            code, index = divmod(code, len(remaining))
            ordered.append(remaining.pop(index))
        if self.busy_node_name:
            ordered.sort(key=lambda name: name == self.busy_node_name)
        if self._suspect_until_ms:
            now_ms = get_monotonic_ms()
            ordered.sort(key=lambda name: max(now_ms, self._suspect_until_ms.get(name, 0)))
        return ordered


def _compute_replica_rotation(affinity: int, replica_count: int) -> int:
    """Spread one aggregator's clients over all replicas, so that a late replica cannot idle it."""
    block_index, node_index = divmod(affinity, replica_count)
    return (node_index + block_index) % replica_count - node_index


class _Call(Generic[RequestT, ReplyT]):
    """The attempts of one call. Each node has at most one in flight.

    Attempts and one timer drive it, so the caller's task resumes only for the outcome.
    """

    def __init__(
        self,
        session: Session,
        node_names: list[str],
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        hedge_ms: float | None,
        deadline_ms: float,
        verify_reply: Callable[[ReplyT], object] | None,
        transport: Transport,
    ) -> None:
        self._session = session
        self._transport = transport
        self._endpoint = endpoint
        self._request = request
        self._verify_reply = verify_reply
        self._loop = asyncio.get_running_loop()
        self._outcome: asyncio.Future[ReplyT] = self._loop.create_future()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due_ms = math.inf
        now_ms = get_monotonic_ms()
        self._wait_end_ms: float = now_ms + getattr(request, "wait_ms", 0)
        # Before this time, silence is no sign of a failure.
        self._reply_due_ms = self._wait_end_ms if hedge_ms is None else now_ms
        self._slow_latency_ms = session.estimate_slow_latency_ms(endpoint.name)
        self._hedge_ms = max(hedge_ms or 0, session.min_hedge_ms, self._slow_latency_ms)
        self._deadline_ms = deadline_ms
        self._progress_ms: int | None = None
        self._has_awaited_unread_reply = False
        self._minority_count = max(1, (len(node_names) - 1) // 2)
        self._next_attempt_ms: float = now_ms
        # The earliest time of the next attempt at each node that has none in flight.
        self._idle_nodes: dict[str, float] = dict.fromkeys(node_names, now_ms)
        # By node name, oldest first.
        self._attempts: dict[str, asyncio.Task[None]] = {}
        self._nodes_without_failure = set(node_names)
        self._first_failure_ms: float | None = None
        # The time of the latest error with `is_repairing`.
        self._repair_ms = -math.inf
        # The nodes whose latest reply was `in_progress`, and one item per failure after such a one.
        self._preparing_names: set[str] = set()
        self._failed_preparations: list[str] = []
        # The nodes whose current attempt has moved bytes, and one item per failure of such a one.
        self._transferring_names: set[str] = set()
        self._broken_transfers: list[str] = []
        self._transfer_ms = -math.inf
        self._not_found_error: NotFoundError | None = None
        is_exported = endpoint.name in _EXPORT_ENDPOINT_NAMES
        self._needed_not_found_count = math.ceil(len(node_names) / 2) if is_exported else 1
        # Since this time, a reply has been due and no byte of the call has moved.
        self._silence_start_ms: float = self._wait_end_ms
        self._stall_timeout_ms = min(STALL_TIMEOUT_MS, session.retry_timeout_ms or STALL_TIMEOUT_MS)
        self.refusal_types: tuple[type[RequestError], ...] = ()
        self.refusal_count = 0
        self._refusing_names: set[str] = set()
        # The node whose reply `run` returned.
        self.source_name = ""

    async def run(self) -> ReplyT:
        try:
            self._schedule_attempt()
            return await self._outcome
        except asyncio.CancelledError:
            # After one slow reply, each later call may be cancelled before its hedge is due.
            silence_ms = get_monotonic_ms() - self._silence_start_ms
            if self._attempts and silence_ms > self._session.min_hedge_ms:
                self._session.suspect_node(next(iter(self._attempts)))
            raise
        finally:
            self._cancel_timer()
            for task in self._attempts.values():
                task.cancel()
            self._attempts.clear()  # A cancelled task refers to this call through its traceback.

    def _cancel_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer, self._timer_due_ms = None, math.inf

    def _detect_pause(self) -> None:
        if get_monotonic_ms() > self._timer_due_ms + MAX_TIMER_DELAY_MS:
            self._session.pause_count += 1

    def _schedule_attempt(self) -> None:
        """Start the next attempt, or set the timer to its start."""
        self._cancel_timer()
        if not self._idle_nodes:
            return
        node_name = min(self._idle_nodes, key=self._idle_nodes.__getitem__)
        due_ms = max(self._next_attempt_ms, self._idle_nodes[node_name])
        if (delay_ms := due_ms - get_monotonic_ms()) > 0:
            self._timer_due_ms = due_ms
            self._timer = self._loop.call_later(
                delay_ms / 1000, self._handle_timer, node_name, self._next_attempt_ms
            )
        else:
            self._start_attempt(node_name)

    def _handle_timer(self, node_name: str, planned_ms: float) -> None:
        if self._outcome.done():
            return
        self._detect_pause()
        self._await_unread_reply()
        if self._next_attempt_ms == planned_ms:
            self._start_attempt(node_name)
        else:
            self._schedule_attempt()

    def _await_unread_reply(self) -> None:
        """Postpone a late hedge once, or every stall of this process would multiply its calls."""
        now_ms = get_monotonic_ms()
        delay_ms = now_ms - self._timer_due_ms
        if (
            delay_ms > MAX_PROMPT_TIMER_DELAY_MS
            and self._attempts
            and not self._has_awaited_unread_reply
        ):
            self._has_awaited_unread_reply = True
            due_ms = now_ms + min(delay_ms, self._session.min_hedge_ms)
            self._next_attempt_ms = max(self._next_attempt_ms, due_ms)

    def _start_attempt(self, node_name: str) -> None:
        now_ms = get_monotonic_ms()
        del self._idle_nodes[node_name]
        self._progress_ms = None
        # Not only once the hedge wins: the call may be cancelled, and others start meanwhile.
        for overdue_name in self._attempts:
            self._session.suspect_node(overdue_name)
        self._next_attempt_ms = max(now_ms, self._reply_due_ms) + self._compute_hedge_ms(now_ms)
        self._attempts[node_name] = self._loop.create_task(self._run_attempt(node_name, now_ms))
        self._schedule_attempt()

    async def _run_attempt(self, node_name: str, start_ms: float) -> None:
        pause_count = self._session.pause_count
        try:
            reply = await self._send_request(node_name)
        except asyncio.CancelledError:
            return  # A cancelled task would keep the request in a reference cycle.
        except Exception as error:
            if not self._outcome.done():
                now_ms, due_ms = get_monotonic_ms(), max(start_ms, self._silence_start_ms)
                if now_ms > due_ms + self._stall_timeout_ms + MAX_TIMER_DELAY_MS:
                    self._silence_start_ms = now_ms  # This process was paused, not the node.
                elif now_ms > due_ms + self._stall_timeout_ms - MAX_PROMPT_TIMER_DELAY_MS:
                    self._session.stalled_until_ms[node_name] = now_ms + STALL_MEMORY_MS
                self._finish_failed_attempt(node_name, error)
            return
        if not self._outcome.done():
            del self._attempts[node_name]
            self._detect_pause()
            latency_ms = get_monotonic_ms() - max(start_ms, self._reply_due_ms)
            # A long poll that ends early says nothing about latency, and neither does a pause.
            is_sample = latency_ms >= 0 and self._session.pause_count == pause_count
            self._session.record_success(
                node_name, self._endpoint.name, latency_ms if is_sample else None
            )
            self.source_name = node_name
            self._outcome.set_result(reply)

    def _finish_failed_attempt(self, node_name: str, error: Exception) -> None:
        del self._attempts[node_name]
        if node_name in self._transferring_names:
            self._transferring_names.remove(node_name)
            self._broken_transfers.append(node_name)
        try:
            self._handle_failure(node_name, error)
        except Exception as final_error:
            self._outcome.set_exception(final_error)
        else:
            self._schedule_attempt()

    def _compute_hedge_ms(self, now_ms: float) -> float:
        """Get past a silent minority in time. Beyond one, silence means overload, so back off."""
        excess_count = len(self._attempts) + 1 - self._minority_count
        if excess_count > 0:
            return self._hedge_ms * (1 << excess_count)
        if now_ms >= self._deadline_ms:
            return self._hedge_ms
        urgent_ms = DEADLINE_HEDGE_FRACTION * (self._deadline_ms - now_ms)
        min_ms = max(self._session.min_hedge_ms, self._slow_latency_ms / 2)
        return min(self._hedge_ms, max(urgent_ms, min_ms))

    def _record_progress(self, node_name: str, cap_delay_ms: float) -> None:
        self._transferring_names.add(node_name)
        if self._broken_transfers.count(node_name) < MAX_BROKEN_TRANSFERS:
            self._transfer_ms = get_monotonic_ms() + cap_delay_ms
        self._postpone_hedge(cap_delay_ms)

    def _postpone_hedge(self, cap_delay_ms: float) -> None:
        """A second transfer would only share this client's slow link with the first."""
        now_ms = get_monotonic_ms()
        self._silence_start_ms = max(self._wait_end_ms, now_ms + cap_delay_ms)
        interval_ms, self._progress_ms = now_ms - (self._progress_ms or now_ms), now_ms
        if cap_delay_ms or not self._slow_latency_ms:
            drain_ms = cap_delay_ms or MAX_BUFFERED_CHUNKS * interval_ms
            hedge_time_ms = now_ms + drain_ms + self._hedge_ms
            self._next_attempt_ms = max(self._next_attempt_ms, hedge_time_ms)

    async def _send_request(self, node_name: str) -> ReplyT:
        session, request = self._session, self._request
        progress_listener.set(partial(self._record_progress, node_name))
        wait_ms = max(0, math.ceil(self._wait_end_ms - get_monotonic_ms()))
        changes: dict[str, Any] = {}
        if getattr(request, "min_log_index", math.inf) < session.position.log_index:
            changes["min_log_index"] = session.position.log_index
        if getattr(request, "wait_ms", 0) > wait_ms:
            changes["wait_ms"] = wait_ms
        if changes:
            request = cast(RequestT, structs.replace(cast(Struct, request), **changes))
        timeout_ms = wait_ms + self._stall_timeout_ms
        if self._not_found_error and get_monotonic_ms() < session.stalled_until_ms.get(
            node_name, 0
        ):
            timeout_ms = min(timeout_ms, STALLED_NODE_TIMEOUT_MS)
        reply = await self._transport.call(
            node_name, self._endpoint, request, timeout_ms=timeout_ms
        )
        if self._verify_reply:
            self._verify_reply(reply)
        session.observe_position(getattr(reply, "position", None))
        return reply

    def _handle_failure(self, node_name: str, error: Exception) -> None:
        """Schedule the next attempt, or raise if no attempt can succeed."""
        if isinstance(error, QueuedError):
            self._continue_waiting(node_name, error)
            return
        if isinstance(error, InProgressError):
            if self._failed_preparations.count(node_name) < MAX_FAILED_PREPARATIONS:
                self._continue_waiting(node_name, error)
                return
        elif node_name in self._preparing_names:
            self._preparing_names.remove(node_name)
            self._failed_preparations.append(node_name)
        self._nodes_without_failure.discard(node_name)
        route = self._endpoint.route
        if isinstance(error, self.refusal_types):
            self._refusing_names.add(node_name)
            if len(self._refusing_names) >= self.refusal_count:
                raise error
            self._schedule_retry(node_name, error)
        elif isinstance(error, NotFoundError) and route and route.immutable:
            # Another member of the group may hold the object.
            self._not_found_error = error
            self._needed_not_found_count -= 1
            self._session.not_found_counts[self._endpoint.name] += 1
            self._next_attempt_ms = get_monotonic_ms()
        elif isinstance(error, UnavailableError | VerificationError):
            self._schedule_retry(node_name, error)
        else:
            if isinstance(error, RequestError):
                self._session.observe_position(error.position)
            raise error
        self._raise_if_missing()

    def _raise_if_missing(self) -> None:
        is_decided = self._needed_not_found_count <= 0 and not self._nodes_without_failure
        if self._not_found_error and is_decided:
            raise self._not_found_error

    def _continue_waiting(self, node_name: str, error: UnavailableError) -> None:
        """The node works on the request, so the retry timeout starts again."""
        self._silence_start_ms = self._next_attempt_ms = now_ms = get_monotonic_ms()
        delay_ms = (error.retry_after_ms or MIN_BACKOFF_MS) * self._session.random.uniform(1, 1.5)
        self._first_failure_ms, self._idle_nodes[node_name] = None, now_ms + delay_ms
        self._nodes_without_failure.add(node_name)
        self._preparing_names.add(node_name)
        if self._session.on_retry:
            self._session.on_retry(error)

    def _schedule_retry(self, node_name: str, error: Exception) -> None:
        session, now_ms = self._session, get_monotonic_ms()
        session.suspect_node(node_name)
        self._raise_if_missing()
        if isinstance(error, RequestError) and error.is_repairing:
            self._silence_start_ms = self._repair_ms = now_ms
        silence_ms = now_ms - self._silence_start_ms
        if not self._nodes_without_failure and 0 < (session.retry_timeout_ms or 0) <= silence_ms:
            raise self._build_timeout_error(silence_ms, error) from error
        if self._first_failure_ms is None:
            self._first_failure_ms = self._next_attempt_ms = now_ms
        else:
            elapsed_ms = now_ms - self._first_failure_ms
            stalled_ms = min(elapsed_ms, now_ms - max(self._repair_ms, self._transfer_ms))
            if session.retry_timeout_ms is not None and stalled_ms >= session.retry_timeout_ms:
                raise self._build_timeout_error(elapsed_ms, error) from error
            backoff_ms = max(
                MIN_BACKOFF_MS, min(session.max_backoff_ms, elapsed_ms * BACKOFF_FRACTION)
            )
            self._next_attempt_ms = now_ms + backoff_ms * session.random.uniform(0.5, 1.5)
        retry_after_ms = getattr(error, "retry_after_ms", None) or MIN_BACKOFF_MS
        self._idle_nodes[node_name] = now_ms + retry_after_ms * session.random.uniform(1, 1.5)
        if session.on_retry:
            session.on_retry(error)

    def _build_timeout_error(self, elapsed_ms: float, error: Exception) -> UnavailableError:
        return UnavailableError(
            f"{self._endpoint.name} failed for {elapsed_ms / 1000:.1f} s: {error}"
        )
