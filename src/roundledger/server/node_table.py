"""The replicas and aggregators that a node knows, also before it has reached the ledger.

The owner's orders are stored twice in the node directory, so they outlast the data directory and
one damaged file. A node that is not ready asks the others for later ones, because the leader may
be a replica that it refuses.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import count
from typing import Literal, NoReturn

from roundledger.concurrency import wait_for_event
from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.servers import GET_NODE_ORDERS, NodeOrdersReply
from roundledger.protocol.encoding import Record, decode, encode
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.node_set import NodeSet, create_node_set, merge_node_orders
from roundledger.protocol.orders import Order
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import Service, Transport
from roundledger.protocol.signatures import Signed
from roundledger.protocol.versions import check_encoded_version
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.disk import Disk, MissingFileError, StorageError
from roundledger.storage.snapshot import read_snapshot, write_snapshot

# Between two questions of a node that is not ready, and between two attempts to write the file.
RETRY_INTERVAL_MS = 1_000

logger = logging.getLogger(__name__)


class _OrdersFile(Record, frozen=True):
    format_version: Literal[1]
    orders: tuple[Signed[Order], ...]


def read_node_set(disk: Disk | None, run: Run) -> NodeSet:
    """Peers replace the orders if both files are damaged."""
    return _merge_copies(run, _read_copies(disk, run))


def write_node_set(disk: Disk, run: Run, nodes: NodeSet, writer_name: str = "node") -> None:
    """Processes that may write at the same time must differ in `writer_name`."""
    for name in _list_file_names(run):
        write_snapshot(disk, f"{name}.{writer_name}", encode(_OrdersFile(1, nodes.orders)))
        disk.rename_file(f"{name}.{writer_name}", name)


def _read_copies(disk: Disk | None, run: Run) -> list[NodeSet]:
    return [_read_file(disk, run, name) for name in _list_file_names(run)]


def _read_file(disk: Disk | None, run: Run, name: str) -> NodeSet:
    nodes = create_node_set(run.manifest)
    try:
        if disk:
            check_encoded_version(name, payload := read_snapshot(disk, name), _OrdersFile)
            return merge_node_orders(run, nodes, decode(payload, _OrdersFile).orders)
    except MissingFileError:
        pass
    except (StorageError, VerificationError) as error:
        logger.warning("cannot read %s: %s", name, error)
    return nodes


def _merge_copies(run: Run, copies: Sequence[NodeSet]) -> NodeSet:
    first, second = copies
    with suppress(VerificationError):  # One of them may be of an abandoned history.
        return merge_node_orders(run, first, second.orders)
    return first


def _list_file_names(run: Run) -> tuple[str, str]:
    """A directory may have been installed over an earlier run's."""
    name = f"node-orders.{run.run_id.hex()[:16]}"
    return name, f"{name}.copy"


class NodeTable:
    def __init__(
        self,
        run: Run,
        node_disk: Disk | None,
        node_urls: Mapping[str, str],
        problems: ProblemRegistry,
    ) -> None:
        """`node_urls` has the nodes whose addresses this one knows, and changes in place."""
        self.current = _merge_copies(run, copies := _read_copies(node_disk, run))
        # It changes in place, so a `Session` can hold it.
        self.voter_names = self.current.voter_names
        # Called after each change of `current`.
        self.listeners: list[Callable[[], None]] = []
        self._run = run
        self._disk = node_disk
        self._node_urls = node_urls
        self._problems = problems
        self._saved = self.current if copies[0] == copies[1] else None
        self._ledger_order_count = 0
        self._has_changed = asyncio.Event()

    def follow_ledger(self, state: LedgerState) -> None:
        if len(orders := state.nodes.orders) != self._ledger_order_count:
            self._ledger_order_count = len(orders)
            self._merge_orders(orders)

    def bind_endpoints(self, service: Service) -> None:
        service.bind(GET_NODE_ORDERS, self._list_orders)

    async def run(
        self, own_name: str, transport: Transport, is_ready: Callable[[], bool]
    ) -> NoReturn:
        """Raise `ConfigurationError` once this node is known to be removed."""
        for turn in count():
            await self._save_orders()
            if own_name in self.current.removed_names:
                break
            await wait_for_event(self._has_changed, RETRY_INTERVAL_MS)
            self._has_changed.clear()
            if not is_ready():
                known_names = dict.fromkeys([*self.current.list_names(), *self._node_urls])
                names = [name for name in known_names if name != own_name]
                await self._fetch_orders(transport, names[turn % len(names)])
        raise ConfigurationError(f"the owner has removed {own_name} from the run")

    async def _save_orders(self) -> None:
        if not self._disk or (nodes := self.current) is self._saved:
            return
        try:
            await asyncio.to_thread(write_node_set, self._disk, self._run, nodes)
        except StorageError as error:
            message = f"cannot store the orders about servers in its node directory: {error}"
            self._problems.report_problem("node_directory_failing", message, subject="orders")
        else:
            self._problems.clear_problem("node_directory_failing", subject="orders")
            self._saved = nodes

    async def _fetch_orders(self, transport: Transport, node_name: str) -> None:
        with suppress(RequestError):
            reply = await transport.call(
                node_name, GET_NODE_ORDERS, Empty(), timeout_ms=RETRY_INTERVAL_MS
            )
            self._merge_orders(reply.orders)

    async def _list_orders(self, _: Empty) -> NodeOrdersReply:
        urls = tuple(self._node_urls[name] for name in self.voter_names if name in self._node_urls)
        return NodeOrdersReply(self.current.orders, self._run.run_id, urls)

    def _merge_orders(self, orders: Iterable[Signed[Order]]) -> None:
        try:
            nodes = merge_node_orders(self._run, self.current, orders)
        except VerificationError as error:
            logger.warning("ignoring orders about nodes: %s", error)
            return
        if nodes is not self.current:
            self.current, self.voter_names[:] = nodes, nodes.voter_names
            self._has_changed.set()
            for listener in self.listeners:
                listener()
