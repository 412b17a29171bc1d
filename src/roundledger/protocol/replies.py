"""What every reply carries, and the typed errors that a node can answer with."""

from typing import ClassVar

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.errors import RoundledgerError, truncate_message
from roundledger.protocol.identifiers import (
    LogIndexField,
    RoundField,
)


class Position(Message, frozen=True):
    """The ledger state that a reply was read from."""

    epoch: Unsigned
    log_index: Unsigned


class Assignment(Message, frozen=True):
    """The open round, and how to obtain its base weights."""

    round_number: RoundField
    # The log index of the entry that opened the round. It changes when the round reopens.
    open_index: LogIndexField
    base_digest: Digest
    stripe_weights: tuple[Digest, ...]
    # Applying `stripe_deltas` to the weights `parent_digest` gives the base. None in round 1.
    parent_digest: Digest | None
    stripe_deltas: tuple[Digest, ...]
    # A duration, because clients' clocks are not trusted. None if the round has a roster.
    remaining_ms: Unsigned | None


class ErrorReply(Message, frozen=True):
    code: str
    message: str
    position: Position | None = None
    retry_after_ms: Unsigned | None = None
    assignment: Assignment | None = None
    # The object's repair is advancing, so a reader restarts its retry timeout.
    is_repairing: bool = False


class RequestError(RoundledgerError):
    """A request failed. Handlers raise a subclass, and the caller's transport raises it again."""

    code: ClassVar[str]
    http_status: ClassVar[int]

    def __init__(
        self,
        message: str,
        *,
        position: Position | None = None,
        retry_after_ms: int | None = None,
        assignment: Assignment | None = None,
        is_repairing: bool = False,
    ) -> None:
        super().__init__(message)
        self.position = position
        self.retry_after_ms = retry_after_ms
        self.assignment = assignment
        self.is_repairing = is_repairing

    def build_reply(self, position: Position) -> ErrorReply:
        return ErrorReply(
            self.code,
            truncate_message(str(self)),
            self.position or position,
            self.retry_after_ms,
            self.assignment,
            self.is_repairing,
        )


class InvalidRequestError(RequestError):
    """The request is wrong and a retry cannot succeed. Never based on stale state."""

    code = "invalid"
    http_status = 400


class TooLargeError(InvalidRequestError):
    """The request exceeds its endpoint's size limit."""

    code = "too_large"
    http_status = 413


class NotFoundError(RequestError):
    """This node has no such object or record at the reply's position."""

    code = "not_found"
    http_status = 404


class UnavailableError(RequestError):
    """The node cannot answer now, or no reply arrived. The request may have taken effect."""

    code = "unavailable"
    http_status = 503


class WrongNodeError(UnavailableError):
    """The address belongs to a node of another run or role. The request had no effect."""

    code = "wrong_node"
    http_status = 421


class InProgressError(UnavailableError):
    """The node is still preparing the object, and continues. Ask it again."""

    code = "in_progress"


class QueuedError(UnavailableError):
    """The node's link is full, and earlier downloads wait. Ask again after `retry_after_ms`."""

    code = "queued"


class StaleBaseError(RequestError):
    """The slot's base is not the base of that round in the current lineage."""

    code = "stale_base"
    http_status = 409


class RoundClosedError(RequestError):
    """The slot's round does not take this contribution any more."""

    code = "round_closed"
    http_status = 409


class EpochSupersededError(RequestError):
    """A rollback replaced the lineage that the read had pinned."""

    code = "epoch_superseded"
    http_status = 409


ERROR_TYPES: dict[str, type[RequestError]] = {
    error_type.code: error_type
    for error_type in (
        InvalidRequestError,
        TooLargeError,
        NotFoundError,
        UnavailableError,
        WrongNodeError,
        InProgressError,
        QueuedError,
        StaleBaseError,
        RoundClosedError,
        EpochSupersededError,
    )
}


def build_error(reply: ErrorReply) -> RequestError:
    """Return the exception for `reply`. An unknown code is treated as retryable."""
    return ERROR_TYPES.get(reply.code, UnavailableError)(
        reply.message,
        position=reply.position,
        retry_after_ms=reply.retry_after_ms,
        assignment=reply.assignment,
        is_repairing=reply.is_repairing,
    )
