"""What a participant reports about its progress."""

from enum import StrEnum

from msgspec import Struct

from roundledger.protocol.audits import AuditReason
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.probation import ProbationStatus


class Event(Struct, frozen=True, tag=True):
    pass


class Enrolled(Event, frozen=True):
    """The ledger holds the participant's key."""

    participant_index: int


class ProgressChanged(Event, frozen=True):
    epoch: int
    open_round: int | None
    final_round: int
    credited_round_count: int
    is_revoked: bool
    # Why no round is open, or None.
    waiting_for: str | None
    probation: ProbationStatus = ProbationStatus.AVAILABLE


class SlotStarted(Event, frozen=True):
    slot: Slot


class WeightsLoaded(Event, frozen=True):
    """The participant holds the verified base weights of `slot`."""

    slot: Slot


class HeaderSigned(Event, frozen=True):
    """The update is computed, and its upload starts."""

    header: Header


class SlotOutcome(StrEnum):
    ACCEPTED = "accepted"
    # Another executor filled the slot first.
    SUPERSEDED = "superseded"
    LATE = "late"
    STALE_BASE = "stale_base"
    INVALID = "invalid"
    # The slot left the participant's duties first. An upload in flight may have been accepted.
    CANCELLED = "cancelled"


class SlotEnded(Event, frozen=True):
    slot: Slot
    outcome: SlotOutcome


class AuditPassed(Event, frozen=True):
    slot: Slot
    reason: AuditReason


class ChallengeOpened(Event, frozen=True):
    header: Header


class DisputeJoined(Event, frozen=True):
    """The participant starts to answer the referee, as the executor or as a challenger."""

    header: Header


class DisputeLeft(Event, frozen=True):
    """The participant has no trace to defend. That counts as silence, and the referee decides."""

    header: Header
    reason: str


class ServersChanged(Event, frozen=True):
    """The owner has added or removed a server, or changed the voting replicas."""


class RequestFailed(Event, frozen=True):
    """A request failed, and the participant carries on."""

    message: str


ParticipantEvent = (
    Enrolled
    | ProgressChanged
    | SlotStarted
    | WeightsLoaded
    | HeaderSigned
    | SlotEnded
    | AuditPassed
    | ChallengeOpened
    | DisputeJoined
    | DisputeLeft
    | ServersChanged
    | RequestFailed
)
