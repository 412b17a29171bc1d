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
from roundledger.harness.proxy import LinkConditions, ProxyRoute
from roundledger.protocol.errors import ConfigurationError, RoundledgerError

# Stands for all clients together wherever a node name is expected.
CLIENTS = "clients"


@dataclass(frozen=True)
class _Proxy:
    process: ChildProcess
    # The listener's descriptor and the target port, by the name of the source.
    links: dict[str, tuple[int, int]]


class ClusterLinks:
    """Each node has its own proxy process, so that a busy caller does not stall the links."""

    def __init__(self, log_path: Path) -> None:
        self._log_path = log_path
        self._proxies: dict[str, _Proxy] = {}
        self._conditions: defaultdict[tuple[str, str], LinkConditions] = defaultdict(LinkConditions)

    def start_proxy(self, node_name: str, target_ports: Mapping[str, int]) -> dict[str, int]:
        """Return, for each source, a port that forwards to its target port of `node_name`."""
        with ExitStack() as stack:
            listeners = {
                source: stack.enter_context(socket.create_server(("127.0.0.1", 0)))
                for source in target_ports
            }
            process = start_child(
                "roundledger.harness.proxy",
                log_path=self._log_path,
                use_pipes=True,
                pass_descriptors=[listener.fileno() for listener in listeners.values()],
            )
            links = {name: (listeners[name].fileno(), port) for name, port in target_ports.items()}
            self._proxies[node_name] = _Proxy(process, links)
            return {source: listener.getsockname()[1] for source, listener in listeners.items()}

    def partition(self, *sides: Sequence[str]) -> None:
        """Block both directions between different sides. Names on no side are unaffected."""
        side_pairs = itertools.permutations(sides, 2)
        links = (link for pair in side_pairs for link in itertools.product(*pair))
        self._change_links(links, is_blocked=True)

    def isolate(self, *node_names: str) -> None:
        """Cut `node_names` off from all other nodes and from clients, but not from each other."""
        others = [name for name in (*self._proxies, CLIENTS) if name not in node_names]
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
        for name, proxy in self._proxies.items():
            routes = [
                ProxyRoute(*link, self._conditions[source, name], self._conditions[name, source])
                for source, link in proxy.links.items()
            ]
            proxy.process.stdin.write(msgspec.json.encode(routes) + b"\n")
            proxy.process.stdin.flush()
        for name, proxy in self._proxies.items():
            if not proxy.process.stdout.readline():
                raise RoundledgerError(f"the proxy of {name} exited; see {self._log_path}")

    def close(self) -> None:
        for proxy in self._proxies.values():
            proxy.process.kill()
            proxy.process.stdin.close()
            proxy.process.stdout.close()

    def _change_links(self, links: Iterable[tuple[str, str]], **changes: object) -> None:
        for link in links:
            if unknown_names := set(link) - {*self._proxies, CLIENTS}:
                raise ConfigurationError(f"the cluster has no node {min(unknown_names)!r}")
            self._conditions[link] = msgspec.structs.replace(self._conditions[link], **changes)
        self.apply_conditions()
