"""The replicas and aggregators that a node knows, also before it has reached the ledger.

The owner's orders are stored in the node directory, so they outlast the data directory. A node that
is not ready asks the others for later ones, because the leader may be a replica that it refuses.
"""

import asyncio
import logging
from collections.abc import Callable, Iterable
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
from roundledger.storage.disk import Disk, MissingFileError, StorageError
from roundledger.storage.snapshot import read_snapshot, write_snapshot

# Between two questions of a node that is not ready, and between two attempts to write the file.
RETRY_INTERVAL_MS = 1_000

logger = logging.getLogger(__name__)


class _OrdersFile(Record, frozen=True):
    format_version: Literal[1]
    orders: tuple[Signed[Order], ...]


def read_node_set(disk: Disk | None, run: Run) -> NodeSet:
    """Peers replace the orders of a damaged file."""
    nodes, name = create_node_set(run.manifest), _format_file_name(run)
    try:
        if disk:
            check_encoded_version(name, payload := read_snapshot(disk, name), _OrdersFile)
            return merge_node_orders(run, nodes, decode(payload, _OrdersFile).orders)
    except MissingFileError:
        pass
    except (StorageError, VerificationError) as error:
        logger.warning("cannot read %s: %s", name, error)
    return nodes


def write_node_set(disk: Disk, run: Run, nodes: NodeSet, writer_name: str = "node") -> None:
    """Processes that may write at the same time must differ in `writer_name`."""
    name = _format_file_name(run)
    write_snapshot(disk, f"{name}.{writer_name}", encode(_OrdersFile(1, nodes.orders)))
    disk.rename_file(f"{name}.{writer_name}", name)


def _format_file_name(run: Run) -> str:
    """A directory may have been installed over an earlier run's."""
    return f"node-orders.{run.run_id.hex()[:16]}"


class NodeTable:
    def __init__(self, run: Run, node_disk: Disk | None) -> None:
        self.current = read_node_set(node_disk, run)
        # It changes in place, so a `Session` can hold it.
        self.voter_names = self.current.voter_names
        # Called after each change of `current`.
        self.listeners: list[Callable[[], None]] = []
        self._run = run
        self._disk = node_disk
        self._saved = self.current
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
            if self._disk and (nodes := self.current) is not self._saved:
                with suppress(StorageError):
                    await asyncio.to_thread(write_node_set, self._disk, self._run, nodes)
                    self._saved = nodes
            if own_name in self.current.removed_names:
                break
            await wait_for_event(self._has_changed, RETRY_INTERVAL_MS)
            self._has_changed.clear()
            if not is_ready():
                names = [name for name in self.current.list_names() if name != own_name]
                await self._fetch_orders(transport, names[turn % len(names)])
        raise ConfigurationError(f"the owner has removed {own_name} from the run")

    async def _fetch_orders(self, transport: Transport, node_name: str) -> None:
        with suppress(RequestError):
            reply = await transport.call(
                node_name, GET_NODE_ORDERS, Empty(), timeout_ms=RETRY_INTERVAL_MS
            )
            self._merge_orders(reply.orders)

    async def _list_orders(self, _: Empty) -> NodeOrdersReply:
        return NodeOrdersReply(self.current.orders)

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
