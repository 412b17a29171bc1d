"""Endpoints through which supervisors and load balancers probe any node."""

from roundledger.protocol.api.common import Empty, Reply
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.rpc import Endpoint, Route
from roundledger.protocol.signatures import Signed, Statement


class Problem(Message, frozen=True):
    """A condition that needs attention: a stable `code` for programs, a `message` for people."""

    code: str
    message: str
    duration_ms: Unsigned
    # The node cannot do its job meanwhile.
    is_disabling: bool = False


class Health(Reply, frozen=True):
    run_id: Digest
    node_name: str
    is_ready: bool
    problems: tuple[Problem, ...] = ()
    # Random, and different for each start of the node.
    start_id: Unsigned = 0
    # The nodes that it needs and whose latest probe failed.
    unreachable_peers: tuple[str, ...] = ()
    # Requests of hosts and auditors since the start.
    round_request_count: Unsigned = 0
    # The recent wall time of a fixed computation. None in the first seconds.
    benchmark_us: Unsigned | None = None


class HostQuery(Statement, frozen=True):
    DOMAIN = "host-query"

    host: str


class HostRequest(Message, frozen=True):
    # Signed by the owner, because the reply confirms private addresses.
    query: Signed[HostQuery]


class HostMatch(Reply, frozen=True):
    is_machine: bool


GET_HEALTH = Endpoint(
    "get_health", Empty, Health, "Succeeds while the process runs.", Route(None, "GET", "/healthz")
)
GET_READINESS = Endpoint(
    "get_readiness",
    Empty,
    Health,
    "Succeeds once the node has caught up and answers clients.",
    Route(None, "GET", "/readyz"),
)
MATCH_HOST = Endpoint(
    "match_host",
    HostRequest,
    HostMatch,
    "Tells whether `host` is the node's certified name or a peer's, and thus not a proxy's.",
    Route(None, "POST", "/v1/host-match"),
)
