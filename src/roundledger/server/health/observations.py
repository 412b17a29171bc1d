"""What one node's probes have shown of the others, and the problems that follow from it."""

from collections import defaultdict, deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from statistics import median_low

from roundledger.protocol.api.health import Health, Problem
from roundledger.protocol.groups import StripeGroup
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.rpc import NodeRole

# This many restarts within the window are a crash loop, until a process has stayed up.
CRASH_LOOP_RESTART_COUNT = 3
CRASH_LOOP_WINDOW_MS = 120_000
STABLE_UPTIME_MS = 30_000
MIN_URL_FAILURE_COUNT = 2
LATENCY_SAMPLE_COUNT = 9
# A node is slow if it exceeds the median node by one of these.
MAX_EXCESS_LATENCY_MS = 75
MAX_BENCHMARK_RATIO = 1.7
# Packet loss fails a node's probes one at a time, so failures count against it for this long.
FAILURE_MEMORY_MS = 60_000


@dataclass
class _Observation:
    # The latest reply, which is stale while there is a `failure`.
    health: Health | None = None
    failure: str | None = None
    restart_times_ms: deque[int] = field(
        default_factory=lambda: deque(maxlen=CRASH_LOOP_RESTART_COUNT)
    )
    latencies_ms: deque[int] = field(default_factory=lambda: deque(maxlen=LATENCY_SAMPLE_COUNT))
    url_failure: str = ""
    # Consecutive failures, during which no client has reached the node either.
    url_failure_count: int = 0


class NodeObservations:
    def __init__(self) -> None:
        self._nodes: dict[str, _Observation] = {}
        # By node, and then by peer: when a probe between the two last failed while both ran.
        self._failures_ms: defaultdict[str, dict[str, int]] = defaultdict(dict)

    def record_peer_probe(
        self, node_name: str, result: Health | str, start_ms: int, now_ms: int
    ) -> None:
        """`result` is the reply, or why there is none."""
        node = self._nodes.setdefault(node_name, _Observation())
        if isinstance(result, str):
            node.failure = result
            return
        if previous := node.health:
            if has_restarted := previous.start_id != result.start_id:
                node.restart_times_ms.append(now_ms)
            if has_restarted or previous.round_request_count != result.round_request_count:
                node.url_failure_count = 0
        node.health, node.failure = result, None
        node.latencies_ms.append(now_ms - start_ms)
        for peer_name in self._list_lost_peers(node):
            self._failures_ms[node_name][peer_name] = now_ms
            self._failures_ms[peer_name][node_name] = now_ms

    def record_url_probe(self, node_name: str, result: Health | str) -> None:
        node = self._nodes.get(node_name)
        if node is None or node.health is None:
            return
        if node.failure or (isinstance(result, Health) and result.start_id == node.health.start_id):
            node.url_failure_count = 0
            return
        node.url_failure_count += 1
        if isinstance(result, Health):
            result = f"another process answers there, as {result.node_name!r:.40}"
        node.url_failure = result

    def remove_node(self, node_name: str) -> None:
        self._nodes.pop(node_name, None)

    def list_node_names(self) -> list[str]:
        return sorted(self._nodes)

    def list_unreachable_nodes(self) -> tuple[str, ...]:
        return tuple(sorted(name for name, node in self._nodes.items() if node.failure))

    def iterate_problems(
        self, node_name: str, groups: Sequence[StripeGroup], now_ms: int
    ) -> Iterator[Problem]:
        """Yield causes before their effects. Only the node's own problems have a duration."""
        if (node := self._nodes.get(node_name)) is None:
            return
        if _is_crash_looping(node, now_ms):
            message = f"it restarted {CRASH_LOOP_RESTART_COUNT} times within 2 minutes; see its log"
            yield Problem("crash_looping", message, 0, is_disabling=True)
        if node.failure or node.health is None:
            # Status is public, and the start of the message holds the private peer address.
            cause = str(node.failure).partition(": ")[2]
            yield Problem("unreachable", f"its peer port does not answer: {cause}", 0, True)
            return
        yield from node.health.problems
        if problem := self._find_cut_off(node_name, node.health, groups, now_ms):
            yield problem
        if node.url_failure_count >= MIN_URL_FAILURE_COUNT:
            message = f"neither clients nor replicas reach it at its URL: {node.url_failure}"
            yield Problem("url_unreachable", message, 0, is_disabling=True)
        if not node.health.is_ready and not any(item.is_disabling for item in node.health.problems):
            message = "it has no quorum or has not caught up, and answers no client"
            yield Problem("not_ready", message, 0, is_disabling=True)
        if slowness := self._describe_slowness(node):
            yield Problem("slow", slowness, 0)

    def _list_lost_peers(self, node: _Observation) -> list[str]:
        """A node that this one cannot reach either has its own problem."""
        names = node.health.unreachable_peers if node.health and not node.failure else ()
        return [name for name in names if name in self._nodes and not self._nodes[name].failure]

    def _find_cut_off(
        self, node_name: str, health: Health, groups: Sequence[StripeGroup], now_ms: int
    ) -> Problem | None:
        lost_names = self._list_lost_peers(self._nodes[node_name])
        is_disabling = bool(lost_names) and _lacks_group(health, groups)

        def is_at_fault(peer_name: str) -> bool:
            return not self._is_likelier_cause(peer_name, node_name, now_ms)

        if is_disabling or any(map(is_at_fault, lost_names)):
            message = f"it cannot reach the running {', '.join(sorted(lost_names))}"
            return Problem("cut_off", message, 0, is_disabling)
        caller_names = [
            name
            for name, node in self._nodes.items()
            if node_name in self._list_lost_peers(node)
            and self._is_likelier_cause(node_name, name, now_ms)
        ]
        if caller_names:
            return Problem("cut_off", f"{', '.join(sorted(caller_names))} cannot reach it", 0)
        return None

    def _is_likelier_cause(self, node_name: str, peer_name: str, now_ms: int) -> bool:
        """Of a failing pair: the node with more failing pairs, or else with retransmissions."""
        counts = [
            sum(now_ms - ms < FAILURE_MEMORY_MS for ms in self._failures_ms[name].values())
            for name in (node_name, peer_name)
        ]
        if counts[0] != counts[1]:
            return counts[0] > counts[1]
        node_ms, peer_ms = (self._measure_jitter_ms(name) for name in (node_name, peer_name))
        return node_ms > peer_ms + MAX_EXCESS_LATENCY_MS

    def _measure_jitter_ms(self, node_name: str) -> int:
        latencies_ms = self._nodes[node_name].latencies_ms
        return max(latencies_ms, default=0) - min(latencies_ms, default=0)

    def _describe_slowness(self, node: _Observation) -> str | None:
        live_nodes = [item for item in self._nodes.values() if not item.failure]
        if len(node.latencies_ms) == LATENCY_SAMPLE_COUNT:
            latency_ms = median_low(node.latencies_ms)
            typical_ms = median_low(median_low(item.latencies_ms) for item in live_nodes)
            if latency_ms > typical_ms + MAX_EXCESS_LATENCY_MS:
                return (
                    f"it answers after {latency_ms} ms, and the median node after {typical_ms} ms"
                )
        if node.health and node.health.benchmark_us:
            benchmarks_us = (item.health.benchmark_us for item in live_nodes if item.health)
            ratio = node.health.benchmark_us / median_low(filter(None, benchmarks_us))
            if ratio > MAX_BENCHMARK_RATIO:
                return f"it takes {ratio:.1f} times as long as the median node for the same work"
        return None


def _is_crash_looping(node: _Observation, now_ms: int) -> bool:
    return (
        len(node.restart_times_ms) == CRASH_LOOP_RESTART_COUNT
        and now_ms - node.restart_times_ms[0] < CRASH_LOOP_WINDOW_MS
        and now_ms - node.restart_times_ms[-1] < STABLE_UPTIME_MS
    )


def _lacks_group(health: Health, groups: Sequence[StripeGroup]) -> bool:
    """An aggregator needs a majority of each of its groups, and a referee one member of all."""
    for names in (group.member_names for group in groups):
        required_count = int(health.node_name.startswith(NodeRole.REFEREE))
        if health.node_name in names:
            required_count = compute_majority(len(names))
        if len(set(names).difference(health.unreachable_peers)) < required_count:
            return True
    return False
