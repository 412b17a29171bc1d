"""Runs every node of a run directory as a process on this machine, and injects faults."""

import asyncio
import logging
import shutil
import signal
import socket
from collections.abc import Sequence
from contextlib import AsyncExitStack, ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec
from msgspec.structs import replace

from roundledger.harness.links import CLIENTS, ClusterLinks
from roundledger.harness.processes import ChildProcess, start_child
from roundledger.network.http_transport import HttpTransport
from roundledger.owner.directory import RunDirectory
from roundledger.protocol.api.common import Empty, Read
from roundledger.protocol.api.health import GET_HEALTH, GET_READINESS
from roundledger.protocol.api.reads import GET_STATUS, Status
from roundledger.protocol.errors import ConfigurationError, RoundledgerError
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.config import Addresses
from roundledger.storage.disk import lock_directory

NODE_MODULE = "roundledger.server.process"
DEFAULT_TIMEOUT_SECONDS = 180.0
RESTART_INTERVAL_SECONDS = 1.0
# A node that exits this often while the cluster starts is no longer waited for.
MAX_START_CRASH_COUNT = 3
_POLL_INTERVAL_SECONDS = 0.05
_PROBE_TIMEOUT_MS = 2000
_LOG_TAIL_BYTES = 4000

logger = logging.getLogger(__name__)


class ClusterError(RoundledgerError):
    """A node exited, or the cluster did not reach the awaited state in time."""


@dataclass
class LocalNode:
    name: str
    directory: Path
    data_directory: Path
    log_path: Path
    addresses: Addresses
    scheme: str
    # None while the node is stopped on purpose, or `needs_restart`.
    process: ChildProcess | None = None
    is_paused: bool = False
    # It crashed, and no new process could be started yet.
    needs_restart: bool = False
    # The number of times that the process exited without being told to.
    crash_count: int = 0

    def read_last_log_line(self) -> str:
        with self.log_path.open("rb") as log_file:
            log_file.seek(max(0, self.log_path.stat().st_size - _LOG_TAIL_BYTES))
            return log_file.read().decode(errors="replace").strip().rpartition("\n")[2]


class LocalCluster:
    """An async context manager that starts all nodes, waits until they are ready and stops them.

    A node that crashes is restarted. With `ephemeral_ports`, create invitations after entering,
    because they hold the URLs. With `use_proxies` or the `machine_rates` of `ClusterLinks`, all
    traffic passes through `links`. `node_module` takes the arguments of `NODE_MODULE`.
    With `tolerates_faults`, nodes that do not become ready are listed in `start_problems`, and the
    others keep running.
    """

    def __init__(
        self,
        path: Path,
        *,
        ephemeral_ports: bool = True,
        use_proxies: bool = False,
        machine_rates: Sequence[float] = (),
        node_module: str = NODE_MODULE,
        tolerates_faults: bool = False,
    ) -> None:
        use_proxies = use_proxies or bool(machine_rates)
        if use_proxies and not ephemeral_ports:
            raise ConfigurationError("use_proxies=True needs ephemeral_ports=True")
        self.directory = RunDirectory(path)
        self.run = self.directory.read_run()
        self.trust = self.directory.read_trust()
        # Where clients reach each node.
        self.node_urls = self.directory.read_urls().urls
        self.nodes = {name: self._load_node(name) for name in self.node_urls}
        # Reaches every node without a proxy, so faults on links do not affect it.
        self.transport = HttpTransport({}, self.trust)
        self.node_modules = dict.fromkeys(self.nodes, node_module)
        self._node_module = node_module
        self._published_urls = ExitStack()
        self.start_problems: dict[str, str] = {}
        self._tolerates_faults = tolerates_faults
        self._uses_ephemeral_ports = ephemeral_ports
        proxy_log_path = self.directory.logs_path / "proxy.log"
        self._links = ClusterLinks(proxy_log_path, machine_rates) if use_proxies else None
        self._exit_stack = AsyncExitStack()

    @property
    def links(self) -> ClusterLinks:
        if self._links is None:
            raise ConfigurationError("faults on links need LocalCluster(use_proxies=True)")
        return self._links

    async def __aenter__(self) -> Self:
        async with AsyncExitStack() as stack:
            stack.enter_context(lock_directory(self.directory.nodes_path))
            self.node_urls = self.directory.read_urls().urls
            if self._uses_ephemeral_ports:
                self._assign_ephemeral_ports(stack)
            else:
                self.transport.add_node_urls(self.node_urls)
            await stack.enter_async_context(self.transport)
            stack.push_async_callback(lambda: self.stop_nodes(*self.nodes))
            self.start_nodes(*self.nodes)
            if not self._tolerates_faults:
                await self.wait_until_ready()
            self.supervision = asyncio.create_task(self._supervise_nodes())
            stack.callback(self.supervision.cancel)
            if self._tolerates_faults:
                self.start_problems = await self._wait_for_healthy_nodes()
            self._exit_stack = stack.pop_all()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._exit_stack.aclose()

    def start_nodes(self, *node_names: str) -> None:
        """Start those of `node_names` that are stopped, without waiting until they are ready."""
        for node in self._get_nodes(node_names):
            if node.process is None:
                arguments = [str(node.directory.absolute())]
                if self._uses_ephemeral_ports:
                    arguments += ["--addresses", msgspec.json.encode(node.addresses).decode()]
                module = self.node_modules[node.name]
                node.process = start_child(module, arguments, log_path=node.log_path)
                node.needs_restart = False

    def reserve_ports(self) -> int:
        """Return the first of two consecutive ports for a node that the owner adds."""
        while True:
            port = reserve_port(self._exit_stack)
            with suppress(OSError, OverflowError):
                reserve_port(self._exit_stack, port + 1)
                return port

    def add_node(self, node_name: str) -> None:
        """Start a node that the owner has added since. No proxy carries its traffic."""
        node, others = self._load_node(node_name), list(self.nodes.values())
        url = self.transport.node_urls[node_name] = node.addresses.urls[node_name]
        self.node_urls[node_name] = url
        self.nodes[node_name], self.node_modules[node_name] = node, self._node_module
        if self._uses_ephemeral_ports:
            peers = {item.name: item.addresses.peer_listen for item in (*others, node)}
            node.addresses = replace(node.addresses, peers=peers, urls=self.node_urls)
            self._publish_urls()
        self.start_nodes(node_name)

    async def remove_node(self, node_name: str) -> None:
        """Stop a node that the owner has removed, and forget it."""
        await self.stop_nodes(node_name)
        del self.nodes[node_name], self.node_urls[node_name]
        if self._uses_ephemeral_ports:
            self._publish_urls()

    def kill_nodes(self, *node_names: str) -> None:
        """Send SIGKILL to all of `node_names` at once. They stay down until `start_nodes`."""
        processes = self._detach_processes(node_names)
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.kill()

    async def stop_nodes(self, *node_names: str) -> None:
        await asyncio.gather(*(process.stop() for process in self._detach_processes(node_names)))

    def restart_nodes(self, *node_names: str) -> None:
        self.kill_nodes(*node_names)
        self.start_nodes(*node_names)

    def pause_nodes(self, *node_names: str) -> None:
        self._set_paused(node_names, True)

    def resume_nodes(self, *node_names: str) -> None:
        self._set_paused(node_names, False)

    async def wipe_node(self, node_name: str) -> None:
        """Kill the node and empty its disk."""
        self.kill_nodes(node_name)
        with suppress(FileNotFoundError):
            await asyncio.to_thread(shutil.rmtree, self.nodes[node_name].data_directory)

    async def copy_node_data(self, node_name: str, destination: Path) -> None:
        """Copy the node's disk. A running node is paused meanwhile, as for a volume snapshot."""
        (node,) = self._get_nodes([node_name])
        was_paused = node.is_paused
        self.pause_nodes(node_name)
        try:
            await asyncio.to_thread(shutil.copytree, node.data_directory, destination)
        finally:
            self._set_paused([node_name], was_paused)

    async def restore_node_data(self, node_name: str, source: Path) -> None:
        """Kill the node and replace its disk with a copy from `copy_node_data`."""
        await self.wipe_node(node_name)
        await asyncio.to_thread(shutil.copytree, source, self.nodes[node_name].data_directory)

    def list_running_nodes(self) -> list[str]:
        return [node.name for node in self.nodes.values() if node.process and not node.is_paused]

    def get_pids(self) -> dict[str, int]:
        return {node.name: node.process.pid for node in self.nodes.values() if node.process}

    async def wait_until_ready(
        self, *node_names: str, timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> None:
        """Wait for `node_names`, by default all running nodes. Raise if any node crashes."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        crash_counts = {name: node.crash_count for name, node in self.nodes.items()}
        for node in self._get_nodes(node_names or self.list_running_nodes()):
            while problem := await self._probe_readiness(node.name):
                self._check_no_crash(crash_counts)
                if loop.time() > deadline:
                    raise ClusterError(
                        f"{node.name} is not ready after {timeout_seconds=}: {problem}; "
                        f"see {node.log_path}"
                    )
                await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def fetch_status(self, replica_name: str, timeout_ms: int = _PROBE_TIMEOUT_MS) -> Status:
        return await self.transport.call(replica_name, GET_STATUS, Read(), timeout_ms=timeout_ms)

    async def find_leader(
        self, *, excluding: Sequence[str] = (), timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> str:
        """Wait until a running replica outside `excluding` leads, and return its name."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_seconds
        while (remaining_seconds := deadline - loop.time()) > 0:
            # An overloaded leader answers late, so the timeout grows with the time spent.
            timeout_ms = _PROBE_TIMEOUT_MS + int(1000 * (timeout_seconds - remaining_seconds))
            for name in NodeRole.REPLICA.select_names(self.nodes):
                if name in self.list_running_nodes() and name not in excluding:
                    with suppress(RequestError):
                        status = await self.fetch_status(name, timeout_ms)
                        if status.is_serving and status.leader_name == name:
                            return name
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        raise ClusterError(f"no leader after {timeout_seconds=}; see {self.directory.logs_path}")

    def _load_node(self, name: str) -> LocalNode:
        directory = self.directory.get_node_directory(name)
        config = directory.read_config()
        return LocalNode(
            name,
            directory.path,
            directory.path / config.data_directory,
            self.directory.logs_path / f"{name}.log",
            config.addresses,
            "https" if config.tls.enabled else "http",
        )

    def _get_nodes(self, node_names: Sequence[str]) -> list[LocalNode]:
        if unknown_names := set(node_names) - set(self.nodes):
            raise ConfigurationError(f"the cluster has no node {min(unknown_names)!r}")
        return [self.nodes[name] for name in node_names]

    def _assign_ephemeral_ports(self, stack: AsyncExitStack) -> None:
        if self._links:
            stack.callback(self._links.close)
        listen_ports = {name: (reserve_port(stack), reserve_port(stack)) for name in self.nodes}
        # The port at which each node is reached, by the name of the source.
        routes = {
            name: dict.fromkeys(self.nodes, peer_port) | {CLIENTS: http_port}
            for name, (http_port, peer_port) in listen_ports.items()
        }
        if self._links:
            routes = self._links.start_proxies(routes)
        for name, (http_port, _) in listen_ports.items():
            origin = f"{self.nodes[name].scheme}://127.0.0.1"
            self.node_urls[name] = f"{origin}:{routes[name][CLIENTS]}"
            self.transport.node_urls[name] = f"{origin}:{http_port}"
        for name, (http_port, peer_port) in listen_ports.items():
            peers = {peer: f"127.0.0.1:{routes[peer][name]}" for peer in self.nodes}
            self.nodes[name].addresses = Addresses(
                f"127.0.0.1:{http_port}", f"127.0.0.1:{peer_port}", peers, self.node_urls
            )
        stack.enter_context(self._published_urls)
        self._publish_urls()

    def _publish_urls(self) -> None:
        self._published_urls.close()
        self._published_urls.enter_context(self.directory.publish_ephemeral_urls(self.node_urls))

    def _detach_processes(self, node_names: Sequence[str]) -> list[ChildProcess]:
        processes = []
        for node in self._get_nodes(node_names):
            if node.process:
                processes.append(node.process)
                node.crash_count += node.process.get_exit_status() is not None
            node.process, node.is_paused, node.needs_restart = None, False, False
        return processes

    def _set_paused(self, node_names: Sequence[str], is_paused: bool) -> None:
        for node in self._get_nodes(node_names):
            if node.process:
                node.process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
                node.is_paused = is_paused

    async def _probe_readiness(self, name: str) -> str | None:
        """Return why the node is not ready, or None."""
        try:
            health = await self.transport.call(
                name, GET_READINESS, Empty(), timeout_ms=_PROBE_TIMEOUT_MS
            )
        except RequestError as error:
            return str(error)
        return None if health.run_id == self.run.run_id else "another run answers at its URL"

    def _check_no_crash(self, crash_counts: dict[str, int]) -> None:
        for node in self.nodes.values():
            has_exited = node.process and node.process.get_exit_status() is not None
            if has_exited or node.crash_count > crash_counts[node.name]:
                raise ClusterError(self._describe_crash(node))

    async def _wait_for_healthy_nodes(self) -> dict[str, str]:
        """Return why each node is not ready. Raise only if no round could commit."""
        loop, manifest = asyncio.get_running_loop(), self.run.manifest
        stripe_groups = map(manifest.list_group_names, range(manifest.recipe.stripe_count))
        quorum_groups = [self.directory.list_replica_names(), *stripe_groups]
        deadline = loop.time() + DEFAULT_TIMEOUT_SECONDS
        logged_problems: set[tuple[str, str]] = set()
        # A learner is never ready.
        names = [*quorum_groups[0], *(i for i in self.nodes if not i.startswith(NodeRole.REPLICA))]
        while True:
            results = await asyncio.gather(*map(self._probe_readiness, names))
            problems = {name: item for name, item in zip(names, results, strict=True) if item}
            crashes = {
                name: self._describe_crash(self.nodes[name])
                for name in problems
                if self.nodes[name].crash_count >= MAX_START_CRASH_COUNT
            }
            for group in quorum_groups:
                failed_names = [name for name in group if name in crashes]
                if len(group) - len(failed_names) < compute_majority(len(group)):
                    raise ClusterError(crashes[failed_names[0]])
            if problems.keys() == crashes.keys() or loop.time() > deadline:
                return problems | crashes
            await asyncio.gather(*(self._log_problems(name, logged_problems) for name in problems))
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)

    async def _log_problems(self, name: str, logged_problems: set[tuple[str, str]]) -> None:
        """Warn at once of a missing or forked ledger, which no wait repairs."""
        with suppress(RequestError):
            health = await self.transport.call(
                name, GET_HEALTH, Empty(), timeout_ms=_PROBE_TIMEOUT_MS
            )
            for problem in health.problems:
                key = name, problem.code
                is_fatal = problem.is_disabling and problem.code.startswith("ledger_")
                if is_fatal and key not in logged_problems:
                    logged_problems.add(key)
                    logger.warning("%s is not ready: %s", name, problem.message)

    def _describe_crash(self, node: LocalNode) -> str:
        return f"{node.name} exited; {node.log_path} ends with: {node.read_last_log_line()}"

    async def _supervise_nodes(self) -> None:
        while True:
            await asyncio.sleep(RESTART_INTERVAL_SECONDS)
            for node in self.nodes.values():
                if node.process and (exit_status := node.process.get_exit_status()) is not None:
                    # If the orders are unreadable, a removed node exits again and is checked then.
                    with suppress(OSError, RoundledgerError):
                        if node.name in self.directory.read_nodes().removed_names:
                            self.kill_nodes(node.name)
                            continue
                    logger.warning(
                        "restarting %s, which exited with status %d; see %s",
                        node.name,
                        exit_status,
                        node.log_path,
                    )
                    self.kill_nodes(node.name)
                    node.needs_restart = True
                if node.needs_restart:
                    try:
                        self.start_nodes(node.name)
                    except OSError as error:
                        logger.warning("cannot restart %s yet: %s", node.name, error)


def reserve_port(stack: ExitStack | AsyncExitStack, port: int = 0) -> int:
    """Return a port that the kernel assigns to nobody else until `stack` closes.

    The socket never listens. With SO_REUSEADDR a node can listen on the port beside it, and
    connections are refused while that node is down.
    """
    reservation = stack.enter_context(socket.socket())
    reservation.bind(("", port))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return int(reservation.getsockname()[1])
