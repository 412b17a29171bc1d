"""Messages between nodes that carry a checksum from their construction to their last reader.

It detects a field that changes in the memory of the sender, a forwarder or the receiver. It says
nothing about a value that was wrong before; that needs a signature or another node's result.
"""

import msgspec
from xxhash import xxh3_64_intdigest

from roundledger.protocol.api.common import Reply
from roundledger.protocol.encoding import Message
from roundledger.protocol.replies import UnavailableError


class Checked(Message, frozen=True):
    """Its last field is `checksum`. A field of type `float` must not be given an `int`."""

    def __post_init__(self) -> None:
        if msgspec.structs.astuple(self)[-1] == 0:
            msgspec.structs.force_setattr(self, "checksum", _compute_checksum(self))


class CheckedMessage(Checked, frozen=True, kw_only=True):
    checksum: int = 0


class CheckedReply(Reply, Checked, frozen=True, kw_only=True):
    checksum: int = 0


def _compute_checksum(message: Checked) -> int:
    return xxh3_64_intdigest(msgspec.msgpack.encode(msgspec.structs.astuple(message)[:-1]))


def is_intact(message: object) -> bool:
    """Return False if `message` is `Checked` and has changed since its construction."""
    return (
        not isinstance(message, Checked)
        or _compute_checksum(message) == msgspec.structs.astuple(message)[-1]
    )


def verify_checksum(message: object) -> None:
    """Raise `UnavailableError` for a changed message, which thus counts as lost."""
    if not is_intact(message):
        raise UnavailableError(f"a {type(message).__name__} fails its checksum")
