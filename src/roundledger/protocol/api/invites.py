"""The replica endpoint that tells which participant has redeemed an invite."""

from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import ParticipantReply, build_read_route
from roundledger.protocol.enrollment import InviteId
from roundledger.protocol.rpc import Endpoint


class InviteRead(Read, frozen=True):
    invite_id: InviteId


GET_INVITE = Endpoint(
    "get_invite",
    InviteRead,
    ParticipantReply,
    "The participant that has redeemed an invite. Its id goes without the prefix `id_`.",
    build_read_route("/v1/invites/{invite_id}"),
)
