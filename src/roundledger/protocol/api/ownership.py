"""Replica endpoints for what the owner has issued: numbers, takedowns and inherited invites."""

from roundledger.protocol.amendments import Amendments, Training
from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.api.reads import build_read_route
from roundledger.protocol.encoding import Message, Record, Unsigned
from roundledger.protocol.enrollment import Invite, InviteHolder
from roundledger.protocol.identifiers import ParticipantField
from roundledger.protocol.orders import Order
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import PublicKey, Signed, Statement
from roundledger.protocol.takedowns import Exclusion, RemovedChunks


class UsedNumbers(Reply, frozen=True):
    # One more than the highest enrolled or revoked participant index.
    invite_count: Unsigned
    # 0 before the first order.
    last_order_number: Unsigned


class OrdersRead(Read, frozen=True):
    # Only orders with a higher sequence number are listed.
    after_number: Unsigned = 0


class OrdersReply(Reply, frozen=True):
    # In the order of their numbers. A node limits one reply, so ask again until it is empty.
    orders: tuple[Signed[Order], ...]


class Takedowns(Reply, frozen=True):
    # No later order changes what the rounds up to this one read.
    last_opened_round: Unsigned
    exclusions: tuple[Exclusion, ...]
    removed: RemovedChunks
    training: Training = ()

    @property
    def amendments(self) -> Amendments:
        return Amendments(self.exclusions, self.training)


class InviteClaim(Statement, frozen=True):
    DOMAIN = "invite-claim"

    # As in the parent run's invite.
    holder: ParticipantField | InviteHolder


class InheritedInvite(Record, frozen=True):
    """It has the `invite_key` of the parent run's invite, so only `public_key` may obtain it."""

    invite: Signed[Invite]
    public_key: PublicKey
    # An order `Probation`, which replicas log before any enrollment or other order.
    probation_order: Signed[Order] | None = None


class ClaimRequest(Message, frozen=True):
    claim: Signed[InviteClaim]


class ClaimReply(Reply, frozen=True):
    # None: no ancestor has enrolled the claimant's invite, which is therefore valid in this run.
    invite: Signed[Invite] | None


CLAIM_INVITE = Endpoint(
    "claim_invite",
    ClaimRequest,
    ClaimReply,
    "Obtain the invite of a key that was enrolled in the parent run.",
    Route(NodeRole.REPLICA, "POST", "/v1/inherited-invites"),
)
GET_USED_NUMBERS = Endpoint(
    "get_used_numbers",
    Read,
    UsedNumbers,
    "The participant indexes and order numbers that the ledger has seen.",
    build_read_route("/v1/used-numbers"),
)
LIST_ORDERS = Endpoint(
    "list_orders",
    OrdersRead,
    OrdersReply,
    "The owner's orders that the ledger has applied.",
    build_read_route("/v1/applied-orders"),
)
GET_TAKEDOWNS = Endpoint(
    "get_takedowns",
    Read,
    Takedowns,
    "The chunks of the dataset that the owner has excluded or removed.",
    Route(NodeRole.REPLICA, "GET", "/v1/takedowns", is_round_traffic=True),
)
