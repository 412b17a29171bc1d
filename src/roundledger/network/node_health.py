"""Which nodes to call last, for clients and for nodes that call their peers."""

from collections.abc import Iterable
from random import Random


class NodeHealth:
    """A node stays suspected for `suspicion_ms`, or until it answers. Callers supply the time.

    With `random`, that time is up to twice as long, so that many callers do not return at once.
    """

    def __init__(self, suspicion_ms: float, random: Random | None = None) -> None:
        self.suspicion_ms = suspicion_ms
        self._random = random
        self._end_ms: dict[str, float] = {}

    def suspect_node(self, node_name: str, now_ms: float) -> None:
        factor = self._random.uniform(1, 2) if self._random else 1
        self._end_ms[node_name] = now_ms + factor * self.suspicion_ms

    def clear_node(self, node_name: str) -> None:
        self._end_ms.pop(node_name, None)

    def clear_nodes(self) -> None:
        self._end_ms.clear()

    def is_suspected(self, node_name: str, now_ms: float) -> bool:
        return now_ms < self._end_ms.get(node_name, 0)

    def sort_nodes(self, node_names: Iterable[str], now_ms: float) -> list[str]:
        """Move suspected nodes to the end, in the order in which their suspicions expire."""
        if not self._end_ms:
            return list(node_names)
        return sorted(node_names, key=lambda name: max(now_ms, self._end_ms.get(name, 0)))
