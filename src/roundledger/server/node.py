"""What a node's logic receives from its process or from the simulator, and what it offers."""

from collections.abc import Callable, Coroutine, Mapping, Sequence
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass, field
from random import Random
from typing import Any, NoReturn, Protocol, cast

from roundledger.ledger.state import LedgerState
from roundledger.protocol.api.ownership import InheritedInvite
from roundledger.protocol.closing import ClosingStatement
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import Order
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Service, Transport
from roundledger.protocol.signatures import PublicKey, Signed
from roundledger.server.constants import Constants
from roundledger.server.health.observations import NodeObservations
from roundledger.server.node_table import NodeTable
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.disk import Disk


class RestartRequestedError(RoundledgerError):
    """The node starts again after `repair_disk`, which runs once all its threads have ended."""

    def __init__(
        self, cause: str, repair_disk: Callable[[], Coroutine[Any, Any, None]] | None = None
    ) -> None:
        super().__init__(cause)
        self.repair_disk = repair_disk


UrlConnector = Callable[[str, PublicKey], AbstractAsyncContextManager[Transport]]


def _refuse_url(url: str, owner_key: PublicKey) -> NoReturn:
    raise UnavailableError(f"this node has no transport to {url}")


@dataclass(frozen=True)
class NodeContext:
    run: Run
    node_index: int
    # The base URL at which clients reach each node of the cluster, by node name.
    node_urls: dict[str, str]
    transport: Transport
    disk: Disk
    random: Random
    problems: ProblemRegistry = field(default_factory=ProblemRegistry)
    # By participant index. Only a replica of a successor run has any.
    inherited_invites: Mapping[int, InheritedInvite] = field(default_factory=dict)
    # False if the node directory has this run's list of them, even an empty one.
    lacks_invites_file: bool = True
    # What a restored run inherits besides. Replicas log them before any enrollment.
    initial_orders: Sequence[Signed[Order]] = ()
    # The closing statement of a restored run's parent, which the leader logs.
    parent_closing: Signed[ClosingStatement] | None = None
    # Those that the parent had logged, the nearest ancestor's first.
    ancestor_closings: Sequence[Signed[ClosingStatement]] = ()
    # Given a URL of another run and its owner's key, opens a transport whose node name is the URL.
    connect_url: UrlConnector = _refuse_url
    # Whether a large request of a peer, such as a relay, is on its way in.
    is_receiving: Callable[[], bool] = lambda: False
    # Equal for the nodes whose disks share their free space. Empty if no other node does.
    file_system_id: str = ""
    core_count: int = 4
    # Blocks for a fixed computation, and returns its duration with every wait for a core.
    measure_work_ms: Callable[[], int] = int
    # The node directory, which outlives a failed mount of `disk`.
    node_disk: Disk | None = None
    # Of the node's peer key. `amend keys` raises it.
    key_generation: int = 0
    # Called whenever the node has caught up with the ledger or applied further entries since.
    ledger_listeners: list[Callable[[LedgerState], None]] = field(default_factory=list)
    # The node's process compares them with their checksums.
    constants: Constants = field(default_factory=Constants)
    # Filled by the probes of the node's process.
    observations: NodeObservations = field(default_factory=NodeObservations)
    # By default, the one that `node_disk` holds. The node's process runs it.
    nodes: NodeTable = cast(NodeTable, None)  # noqa: RUF009 (no object)

    def __post_init__(self) -> None:
        if not self.nodes:
            table = NodeTable(self.run, self.node_disk, self.node_urls, self.problems)
            object.__setattr__(self, "nodes", table)
            self.ledger_listeners.append(self.nodes.follow_ledger)


class Node(Protocol):
    service: Service

    @property
    def state(self) -> LedgerState:
        """The node's current view of the ledger."""

    async def run(self) -> None:
        """Serve until cancelled. An exception ends the process, and its supervisor restarts it."""

    def is_ready(self) -> bool:
        """Return whether the node has caught up and answers clients."""

    def collect_metrics(self) -> dict[str, float]:
        """Return current values by Prometheus name. Names that end in `_total` are counters."""
