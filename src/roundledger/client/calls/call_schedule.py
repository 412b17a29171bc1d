"""When one call asks which node, and when it gives up. Events go in, and attempts come out.

It has no clock, task or socket. A call's oldest attempt is never aborted in favour of a new one:
under overload, that would discard queued work.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

from roundledger.client.calls.retry_policy import Reaction, RetryPolicy
from roundledger.network.node_health import NodeHealth
from roundledger.protocol.replies import InProgressError, RequestError, UnavailableError

# An attempt fails after this long without progress, beyond the request's own `wait_ms`.
STALL_TIMEOUT_MS = 20_000
# After such a stall, a node gets only this long to serve an object that others lack.
STALLED_NODE_TIMEOUT_MS = 1_000
MIN_BACKOFF_MS = 20
MAX_BACKOFF_MS = 2_000
# The backoff is this fraction of the time since the call's first failure.
BACKOFF_FRACTION = 1 / 3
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
# If every node is silent for the greater of these, their machines may have lost the requests.
MIN_REPEAT_DELAY_MS = 3_000
REPEAT_DELAY_HEDGES = 16
# In hedge delays: the time for a first reply on a new connection. In a surge of readers, hedges
# would double the TLS handshakes that all of them wait for.
NEW_CONNECTION_HEDGES = 2.5


class CallTiming(NamedTuple):
    # The request's own, for which silence is no sign of a failure.
    wait_ms: int
    # The caller's delay before a second node is asked. None: `wait_ms` plus the two below.
    hedge_ms: float | None
    min_hedge_ms: float
    # A latency that recent calls of the endpoint stayed below, or 0 without any.
    slow_latency_ms: float
    deadline_ms: float
    max_backoff_ms: float
    # None: the call never gives up.
    retry_timeout_ms: int | None


class Attempt(NamedTuple):
    wait_ms: int
    timeout_ms: int


class CallTimeoutError(UnavailableError):
    """Attempts have failed for `retry_timeout_ms`."""


@dataclass(slots=True)
class _NodeRecord:
    has_failed: bool = False
    has_refused: bool = False
    # Its latest reply was `in_progress`, and how often a failure has followed such a one.
    is_preparing: bool = False
    failed_preparation_count: int = 0
    # Its current attempt has moved bytes, and how many such attempts have failed.
    is_transferring: bool = False
    broken_transfer_count: int = 0


def compute_backoff_ms(elapsed_ms: float, max_backoff_ms: float = MAX_BACKOFF_MS) -> float:
    return max(MIN_BACKOFF_MS, min(max_backoff_ms, elapsed_ms * BACKOFF_FRACTION))


class CallSchedule:
    """Each node has at most one attempt in flight. `node_names` is in order of preference.

    It marks the nodes that fail or are overdue in `suspects`, and those that time out in `stalls`.
    """

    def __init__(
        self,
        node_names: Sequence[str],
        policy: RetryPolicy,
        timing: CallTiming,
        suspects: NodeHealth,
        stalls: NodeHealth,
        random: Random,
        now_ms: float,
    ) -> None:
        self.policy, self._timing, self._random = policy, timing, random
        self._suspects, self._stalls = suspects, stalls
        self._nodes = {name: _NodeRecord() for name in node_names}
        # The earliest time of the next attempt, at any node and at each that has none in flight.
        self._next_attempt_ms = now_ms
        self._idle_nodes = dict.fromkeys(node_names, now_ms)
        # The start of each attempt in flight, oldest first.
        self._start_ms: dict[str, float] = {}
        self._wait_end_ms = now_ms + timing.wait_ms
        self._reply_due_ms = self._wait_end_ms if timing.hedge_ms is None else now_ms
        self._hedge_ms = max(timing.hedge_ms or 0, timing.min_hedge_ms, timing.slow_latency_ms)
        self._stall_timeout_ms = min(STALL_TIMEOUT_MS, timing.retry_timeout_ms or STALL_TIMEOUT_MS)
        self._has_awaited_unread_reply = False
        # Since this time, a reply has been due and no byte of the call has moved.
        self._silence_start_ms = self._wait_end_ms
        # When bytes of the latest attempt last moved.
        self._progress_ms: float | None = None
        self._first_failure_ms: float | None = None
        # When a transfer or a repair of the object last advanced, or a node's queue will have.
        self._advance_ms = -math.inf
        self._not_found_errors: list[Exception] = []

    def add_nodes(self, node_names: Iterable[str], now_ms: float) -> None:
        """Also try those of `node_names` that are new."""
        for name in node_names:
            if name not in self._nodes:
                self._nodes[name], self._idle_nodes[name] = _NodeRecord(), now_ms

    def find_next_attempt(self) -> tuple[str, float] | None:
        """Return a node and the time at which to call `start_attempt`, unless an event precedes."""
        if not self._idle_nodes:
            return self._find_repeated_attempt()
        node_name = min(self._idle_nodes, key=self._idle_nodes.__getitem__)
        return node_name, max(self._next_attempt_ms, self._idle_nodes[node_name])

    def start_attempt(self, node_name: str, now_ms: float) -> Attempt:
        """It replaces the node's attempt in flight, if there is one."""
        self._idle_nodes.pop(node_name, None)
        self._start_ms.pop(node_name, None)
        self._progress_ms = None
        # Not only once the hedge wins: the call may be cancelled, and others start meanwhile.
        for overdue_name in self._start_ms:
            self._suspects.suspect_node(overdue_name, now_ms)
        self._next_attempt_ms = max(now_ms, self._reply_due_ms) + self._compute_hedge_ms(now_ms)
        self._start_ms[node_name] = now_ms
        wait_ms = max(0, math.ceil(self._wait_end_ms - now_ms))
        timeout_ms = wait_ms + self._stall_timeout_ms
        if self._not_found_errors and self._stalls.is_suspected(node_name, now_ms):
            timeout_ms = min(timeout_ms, STALLED_NODE_TIMEOUT_MS)
        return Attempt(wait_ms, timeout_ms)

    def record_timer(self, delay_ms: float, now_ms: float) -> None:
        """Postpone a late hedge once, or every stall of this process would multiply its calls."""
        is_late = delay_ms > MAX_PROMPT_TIMER_DELAY_MS
        if is_late and self._start_ms and not self._has_awaited_unread_reply:
            self._has_awaited_unread_reply = True
            due_ms = now_ms + min(delay_ms, self._timing.min_hedge_ms)
            self._next_attempt_ms = max(self._next_attempt_ms, due_ms)

    def record_connection(self, now_ms: float) -> None:
        """A machine that accepts connections is up. Calls with their own timing keep it."""
        timing = self._timing
        if timing.hedge_ms is None and not timing.slow_latency_ms and len(self._start_ms) == 1:
            due_ms = now_ms + NEW_CONNECTION_HEDGES * self._hedge_ms
            self._next_attempt_ms = max(self._next_attempt_ms, due_ms)

    def record_progress(self, node_name: str, cap_delay_ms: float, now_ms: float) -> None:
        """Postpone the hedge, if a second transfer would only share a slow link with the first.

        A call with a deadline gives a moving attempt half of the time until then.
        """
        node = self._nodes[node_name]
        node.is_transferring = True
        if node.broken_transfer_count < MAX_BROKEN_TRANSFERS:
            self._advance_ms = max(self._advance_ms, now_ms + cap_delay_ms)
        self._silence_start_ms = max(self._wait_end_ms, now_ms + cap_delay_ms)
        interval_ms, self._progress_ms = now_ms - (self._progress_ms or now_ms), now_ms
        is_comparable = self.policy.hedges_slow_transfers and self._timing.slow_latency_ms
        hedge_time_ms = (
            now_ms + (cap_delay_ms or MAX_BUFFERED_CHUNKS * interval_ms) + self._hedge_ms
        )
        if is_comparable and not cap_delay_ms:
            if (deadline_ms := self._timing.deadline_ms) == math.inf:
                return
            start_ms = self._start_ms.get(node_name, now_ms)
            hedge_time_ms = min(hedge_time_ms, (start_ms + deadline_ms) / 2)
        self._next_attempt_ms = max(self._next_attempt_ms, hedge_time_ms)

    def record_reply(self, node_name: str, now_ms: float) -> float:
        """Return its latency, which is negative for a long poll that ended early."""
        self._suspects.clear_node(node_name)
        self._stalls.clear_node(node_name)
        if self.policy.missing_fraction is not None:
            # A slower download shows a busy node. If its hosts left it, another would get twice
            # the uploads for several rounds.
            for name in self._start_ms:
                if self._nodes[name].is_transferring:
                    self._suspects.clear_node(name)
        return now_ms - max(self._start_ms.pop(node_name), self._reply_due_ms)

    def record_cancellation(self, now_ms: float, max_silence_ms: float) -> None:
        """After a slow reply, or on full links, each call may be cancelled before its hedge."""
        if self._start_ms and now_ms - self._silence_start_ms > max_silence_ms:
            self._suspects.suspect_node(next(iter(self._start_ms)), now_ms)

    def record_failure(self, node_name: str, error: Exception, now_ms: float) -> None:
        """Plan the next attempt, or raise the call's error if none can succeed."""
        node, reaction = self._nodes[node_name], self.policy.classify_error(error)
        self._finish_attempt(node_name, error, now_ms)
        is_futile = node.is_preparing and node.failed_preparation_count >= MAX_FAILED_PREPARATIONS
        if reaction is Reaction.WAIT and not is_futile:
            # The node works on the request, so the retry timeout starts at the next attempt.
            self._silence_start_ms = self._next_attempt_ms = now_ms
            self._first_failure_ms, node.has_failed = None, False
            self._delay_node(node_name, error, now_ms)
            self._advance_ms = max(self._advance_ms, self._idle_nodes[node_name])
            return
        node.has_failed = True
        node.has_refused |= reaction is Reaction.CONFIRM
        if reaction is Reaction.RAISE or (reaction is Reaction.CONFIRM and self._is_refused()):
            raise error
        if reaction is Reaction.SEARCH:
            self._not_found_errors.append(error)
            self._next_attempt_ms = now_ms
        else:
            self._suspects.suspect_node(node_name, now_ms)
        if self._is_missing():
            raise self._not_found_errors[-1]
        if reaction is not Reaction.SEARCH:
            self._back_off(error, now_ms)
            self._delay_node(node_name, error, now_ms)

    def _find_repeated_attempt(self) -> tuple[str, float] | None:
        """The oldest attempt stays, in case the nodes are only slow. The others repeat in turn."""
        if self._timing.retry_timeout_ms is not None or len(self._start_ms) <= 1:
            return None
        names = list(self._start_ms)
        silence_start_ms = max(self._start_ms[names[-1]], self._silence_start_ms)
        delay_ms = max(MIN_REPEAT_DELAY_MS, REPEAT_DELAY_HEDGES * self._hedge_ms)
        return names[1], silence_start_ms + delay_ms

    def _finish_attempt(self, node_name: str, error: Exception, now_ms: float) -> None:
        node, start_ms = self._nodes[node_name], self._start_ms.pop(node_name)
        overdue_ms = now_ms - max(start_ms, self._silence_start_ms) - self._stall_timeout_ms
        if overdue_ms > MAX_TIMER_DELAY_MS:
            self._silence_start_ms = now_ms  # This process was paused, not the node.
        elif overdue_ms > -MAX_PROMPT_TIMER_DELAY_MS:
            self._stalls.suspect_node(node_name, now_ms)
        node.broken_transfer_count += node.is_transferring
        node.is_transferring = False
        was_preparing, node.is_preparing = node.is_preparing, isinstance(error, InProgressError)
        if was_preparing and self.policy.classify_error(error) is not Reaction.WAIT:
            node.failed_preparation_count += 1

    def _have_all_failed(self) -> bool:
        return all(node.has_failed for node in self._nodes.values())

    def _is_refused(self) -> bool:
        refusal_count = sum(node.has_refused for node in self._nodes.values())
        return refusal_count >= min(self.policy.refusal_count, len(self._nodes))

    def _is_missing(self) -> bool:
        needed_count = max(1, (self.policy.missing_fraction or 0) * len(self._nodes))
        return len(self._not_found_errors) >= needed_count and self._have_all_failed()

    def _compute_hedge_ms(self, now_ms: float) -> float:
        """Get past a silent minority in time. Beyond one, silence means overload, so back off."""
        timing, minority_count = self._timing, max(1, (len(self._nodes) - 1) // 2)
        if (excess_count := len(self._start_ms) + 1 - minority_count) > 0:
            return self._hedge_ms * (1 << excess_count)
        if now_ms >= timing.deadline_ms:
            return self._hedge_ms
        urgent_ms = DEADLINE_HEDGE_FRACTION * (timing.deadline_ms - now_ms)
        return min(self._hedge_ms, max(urgent_ms, timing.min_hedge_ms, timing.slow_latency_ms / 2))

    def _back_off(self, error: Exception, now_ms: float) -> None:
        """Delay the next attempt at any node, or raise `CallTimeoutError`."""
        timeout_ms = self._timing.retry_timeout_ms
        if isinstance(error, RequestError) and error.is_repairing:
            self._silence_start_ms, self._advance_ms = now_ms, max(self._advance_ms, now_ms)
        silence_ms = now_ms - self._silence_start_ms
        if 0 < (timeout_ms or 0) <= silence_ms and self._have_all_failed():
            raise _build_timeout_error(silence_ms, error) from error
        if self._first_failure_ms is None:
            self._first_failure_ms = self._next_attempt_ms = now_ms
            return
        elapsed_ms = now_ms - self._first_failure_ms
        if timeout_ms is not None and min(elapsed_ms, now_ms - self._advance_ms) >= timeout_ms:
            raise _build_timeout_error(elapsed_ms, error) from error
        backoff_ms = compute_backoff_ms(elapsed_ms, self._timing.max_backoff_ms)
        self._next_attempt_ms = now_ms + backoff_ms * self._random.uniform(0.5, 1.5)

    def _delay_node(self, node_name: str, error: Exception, now_ms: float) -> None:
        retry_after_ms = getattr(error, "retry_after_ms", None) or MIN_BACKOFF_MS
        self._idle_nodes[node_name] = now_ms + retry_after_ms * self._random.uniform(1, 1.5)


def _build_timeout_error(elapsed_ms: float, error: Exception) -> CallTimeoutError:
    return CallTimeoutError(f"failed for {elapsed_ms / 1000:.1f} s: {error}")
