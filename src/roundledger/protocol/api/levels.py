"""Replica endpoints through which a participant chooses its work level, and confirms a slot's."""

from roundledger.protocol.api.common import Read, Reply
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.identifiers import ParticipantField, PositiveRoundField
from roundledger.protocol.levels import LevelReport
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
