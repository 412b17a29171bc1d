"""Messages that several endpoints share."""

from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.replies import Position

# Nodes shorten a longer `wait_ms` to this. Many proxies end a request after 30 s.
MAX_WAIT_MS = 25_000


class Empty(Message, frozen=True):
    pass


class Reply(Message, frozen=True):
    position: Position


class Read(Message, frozen=True, kw_only=True):
    """A node that is behind `min_log_index` waits briefly and then answers unavailable."""

    min_log_index: Unsigned = 0
    # Pins the lineage: a node in a later epoch answers epoch_superseded.
    epoch: Unsigned | None = None
