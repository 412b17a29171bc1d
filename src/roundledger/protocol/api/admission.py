"""Replica endpoints for sign-up links, their applications, profiles and their succession."""

from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.api.reads import ParticipantRead, build_read_route
from roundledger.protocol.applications import Application, ReceiptProof, SignedReceipt
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.enrollment import SignUpLink
from roundledger.protocol.identifiers import LogIndexField
from roundledger.protocol.inheritance import Credit, Inheritance
from roundledger.protocol.orders import HandOver
from roundledger.protocol.profiles import Name, ProfileChange
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import Signed, Statement


class ApplyRequest(Message, frozen=True):
    application: Application


class ApplyReply(Reply, frozen=True):
    # Of the entry that enrolls the key. None until the owner has approved it.
    enroll_index: LogIndexField | None
    # When to send the application again.
    renewal_delay_ms: Unsigned = 0
    # None if this replica has no vote.
    receipt: SignedReceipt | None = None


class ReapplyRequest(ApplyRequest, frozen=True):
    proof: ReceiptProof


class OwnerProof(Statement, frozen=True):
    """The owner signs it for the reads that nobody else may make. No ledger holds it."""

    DOMAIN = "owner-proof"


class OwnerRead(Read, frozen=True):
    proof: Signed[OwnerProof]


class QueueRead(OwnerRead, frozen=True):
    # Only applications with a higher invite id are listed.
    after_id: bytes = b""


class QueuedApplication(Message, frozen=True):
    application: Application
    # Where it came from. An IPv6 /64 is one address.
    address: str
    # Since this replica first received it, and since it last did.
    age_ms: Unsigned
    absence_ms: Unsigned


class QueueReply(Reply, frozen=True):
    # By invite id. A replica limits one reply, so ask again until it is empty.
    applications: tuple[QueuedApplication, ...]


class LinkStatus(Message, frozen=True):
    link: SignUpLink
    # Also those that an ancestor has admitted, and revoked and convicted ones.
    key_count: Unsigned
    is_closed: bool


class LinksReply(Reply, frozen=True):
    links: tuple[LinkStatus, ...]


class ProfileRequest(Message, frozen=True):
    change: Signed[ProfileChange]


class ProfileReply(Reply, frozen=True):
    # Both are empty if `is_hidden`.
    name: Name
    team: Name
    is_hidden: bool
    change_count: Unsigned
    # Its work in the run's ancestors.
    inherited_credit: Credit


class HandoverReply(Reply, frozen=True):
    # None until the run is complete.
    handover: HandOver | None


class InheritanceReply(Reply, frozen=True):
    inheritance: Inheritance


def _build_post_route(path: str) -> Route:
    return Route(NodeRole.REPLICA, "POST", path, yields_to_rounds=True)


APPLY = Endpoint(
    "apply",
    ApplyRequest,
    ApplyReply,
    "Add an application to this replica's queue, or renew it. Send it to every replica.",
    _build_post_route("/v1/applications"),
)
REAPPLY = Endpoint(
    "reapply",
    ReapplyRequest,
    ApplyReply,
    "Like `apply`, after the link's expiry, with a receipt of this run or an ancestor.",
    _build_post_route("/v1/reapplications"),
)
LIST_APPLICATIONS = Endpoint(
    "list_applications",
    QueueRead,
    QueueReply,
    "For the owner: one page of the applications that wait at this replica.",
    _build_post_route("/v1/application-queue"),
)
LIST_LINKS = Endpoint(
    "list_links",
    Read,
    LinksReply,
    "The sign-up links that have admitted a key.",
    build_read_route("/v1/links"),
)
CHANGE_PROFILE = Endpoint(
    "change_profile",
    ProfileRequest,
    Reply,
    "Set a participant's display name and team.",
    _build_post_route("/v1/profiles"),
)
GET_PROFILE = Endpoint(
    "get_profile",
    ParticipantRead,
    ProfileReply,
    "A participant's display name, team and inherited credit.",
    build_read_route("/v1/profiles/{participant_index}"),
)
GET_HANDOVER = Endpoint(
    "get_handover",
    Read,
    HandoverReply,
    "Where the run continues, once it is handed over and complete.",
    build_read_route("/v1/handover"),
)
GET_INHERITANCE = Endpoint(
    "get_inheritance",
    OwnerRead,
    InheritanceReply,
    "For the owner: the credit, profiles, links and used invites that a successor takes over.",
    _build_post_route("/v1/inheritance"),
)
