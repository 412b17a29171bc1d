"""Partitions, delays and bandwidth caps between the nodes of a local cluster and their clients."""

import itertools
import socket
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import msgspec

from roundledger.harness.processes import ChildProcess, start_child
from roundledger.harness.proxy import LinkConditions, ProxyRoute, SharedLink
from roundledger.protocol.errors import ConfigurationError, RoundledgerError

# Stands for all clients together wherever a node name is expected.
CLIENTS = "clients"


@dataclass(frozen=True)
class _Proxy:
    process: ChildProcess
    # The listener's descriptor and the target port, by the names of the source and the target.
    links: dict[tuple[str, str], tuple[int, int]]


def parse_machine_index(node_name: str) -> int:
    """Machine i holds node i of each role."""
    return int(node_name.rpartition("-")[2])


class ClusterLinks:
    """`machine_rates` limits each direction of each machine's link, in bytes per second.

    Without it, each node has its own proxy process, so that a busy caller does not stall the links.
    """

    def __init__(self, log_path: Path, machine_rates: Sequence[float] = ()) -> None:
        self._log_path = log_path
        self._machine_rates = machine_rates
        self._node_names: list[str] = []
        self._proxies: list[_Proxy] = []
        self._conditions: defaultdict[tuple[str, str], LinkConditions] = defaultdict(LinkConditions)

    def start_proxies(
        self, target_ports: Mapping[str, Mapping[str, int]]
    ) -> dict[str, dict[str, int]]:
        """Return a port that forwards to each of `target_ports`, by node and then by source."""
        names = self._node_names = list(target_ports)
        with ExitStack() as stack:
            listeners = {
                (source, name): stack.enter_context(socket.create_server(("127.0.0.1", 0)))
                for name in names
                for source in target_ports[name]
            }
            for group in [names] if self._machine_rates else [[name] for name in names]:
                links = {
                    (source, name): (listeners[source, name].fileno(), port)
                    for name in group
                    for source, port in target_ports[name].items()
                }
                process = start_child(
                    "roundledger.harness.proxy",
                    log_path=self._log_path,
                    use_pipes=True,
                    pass_descriptors=[descriptor for descriptor, _ in links.values()],
                )
                self._proxies.append(_Proxy(process, links))
            for link in itertools.permutations((*names, CLIENTS), 2):
                self._conditions[link] = LinkConditions(shared_links=self._list_shared_links(*link))
            self.apply_conditions()
            return {
                name: {source: listeners[source, name].getsockname()[1] for source in sources}
                for name, sources in target_ports.items()
            }

    def partition(self, *sides: Sequence[str]) -> None:
        """Block both directions between different sides. Names on no side are unaffected."""
        side_pairs = itertools.permutations(sides, 2)
        links = (link for pair in side_pairs for link in itertools.product(*pair))
        self._change_links(links, is_blocked=True)

    def isolate(self, *node_names: str) -> None:
        """Cut `node_names` off from all other nodes and from clients, but not from each other."""
        others = [name for name in (*self._node_names, CLIENTS) if name not in node_names]
        self.partition(node_names, others)

    def set_blocked_links(self, links: Collection[tuple[str, str]]) -> None:
        """Block exactly `links`, which are pairs of a source and a target."""
        for link, conditions in self._conditions.items():
            self._conditions[link] = msgspec.structs.replace(conditions, is_blocked=False)
        self._change_links(links, is_blocked=True)

    def heal(self) -> None:
        """Remove all blocks. Delays and caps stay."""
        self.set_blocked_links(())

    def shape_traffic(
        self,
        sources: Sequence[str],
        targets: Sequence[str],
        *,
        delay_ms: float = 0,
        bytes_per_second: float | None = None,
    ) -> None:
        """Delay what `sources` send to `targets`, and cap it per connection."""
        links = itertools.product(sources, targets)
        self._change_links(links, delay_ms=delay_ms, bytes_per_second=bytes_per_second)

    def apply_conditions(self) -> None:
        """Send the current conditions to all proxies, and wait until they are in effect."""
        for proxy in self._proxies:
            routes = [
                ProxyRoute(*link, self._conditions[source, name], self._conditions[name, source])
                for (source, name), link in proxy.links.items()
            ]
            proxy.process.stdin.write(msgspec.json.encode(routes) + b"\n")
            proxy.process.stdin.flush()
        for proxy in self._proxies:
            if not proxy.process.stdout.readline():
                raise RoundledgerError(f"a proxy exited; see {self._log_path}")

    def close(self) -> None:
        for proxy in self._proxies:
            proxy.process.kill()
            proxy.process.stdin.close()
            proxy.process.stdout.close()

    def _list_shared_links(self, source: str, target: str) -> tuple[SharedLink, ...]:
        """Machines beyond `machine_rates` have its last rate. Local traffic uses no link."""
        rates, ends = self._machine_rates, {"out": source, "in": target}
        indexes = {key: parse_machine_index(name) for key, name in ends.items() if name != CLIENTS}
        if not rates or indexes.get("out") == indexes.get("in"):
            return ()
        return tuple(
            SharedLink(f"machine-{index} {direction}", rates[min(index, len(rates) - 1)])
            for direction, index in indexes.items()
        )

    def _change_links(self, links: Iterable[tuple[str, str]], **changes: object) -> None:
        for link in links:
            if unknown_names := set(link) - {*self._node_names, CLIENTS}:
                raise ConfigurationError(f"the cluster has no node {min(unknown_names)!r}")
            self._conditions[link] = msgspec.structs.replace(self._conditions[link], **changes)
        self.apply_conditions()
