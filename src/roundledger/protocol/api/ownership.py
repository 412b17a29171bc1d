"""Replica endpoints for what the owner has issued: numbers, and invites to a successor run."""

from roundledger.protocol.api.common import Empty, Reply
from roundledger.protocol.api.reads import build_read_route
from roundledger.protocol.encoding import Unsigned
from roundledger.protocol.rpc import Endpoint


class UsedNumbers(Reply, frozen=True):
    # One more than the highest enrolled or revoked participant index.
    invite_count: Unsigned
    order_count: Unsigned


GET_USED_NUMBERS = Endpoint(
    "get_used_numbers",
    Empty,
    UsedNumbers,
    "The participant indexes and order numbers that the ledger has seen.",
    build_read_route("/v1/used-numbers"),
)
