"""Replica endpoints through which a participant chooses its work level, and confirms a slot's."""

from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.identifiers import ParticipantField, PositiveRoundField
from roundledger.protocol.levels import LevelReport
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import Signed


class LevelDuties(Message, frozen=True):
    # Of the rounds that have never opened.
    upper_step_factor: Positive
    last_opened_round: Unsigned
    # Those of `Duties.open_slots` that have the upper level.
    upper_slots: tuple[ParticipantField, ...]
    # The participant's latest one.
    report: LevelReport | None


class LevelRequest(Message, frozen=True):
    report: Signed[LevelReport]
    min_log_index: Unsigned = 0


class SlotLevelRead(Read, frozen=True, kw_only=True):
    round_number: PositiveRoundField
    host_index: ParticipantField


class SlotLevelReply(Reply, frozen=True):
    # None if the round is final, or has never opened.
    is_upper: bool | None


REPORT_LEVEL = Endpoint(
    "report_level",
    LevelRequest,
    Reply,
    "Choose the work level of later rounds. A report that is out of date is ignored.",
    Route(NodeRole.REPLICA, "POST", "/v1/level-reports"),
)
GET_SLOT_LEVEL = Endpoint(
    "get_slot_level",
    SlotLevelRead,
    SlotLevelReply,
    "The work level of a slot of a non-final round.",
    Route(
        NodeRole.REPLICA,
        "GET",
        "/v1/rounds/{round_number}/levels/{host_index}",
        is_round_traffic=True,
    ),
)
