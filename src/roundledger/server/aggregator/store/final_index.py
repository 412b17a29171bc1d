"""What a final round's result file holds."""

from enum import StrEnum
from typing import NamedTuple

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record
from roundledger.server.aggregator.store.records import Extent
from roundledger.server.aggregator.stripe import StripeCommit


class Location(StrEnum):
    """The first two values are file suffixes."""

    # The segment to which the uploads were appended.
    UPLOADS = "uploads"
    # A segment of the accepted payloads alone.
    COMPACTED = "compacted"
    ARCHIVED = "archived"
    # Deleted after `retention_rounds`.
    PRUNED = "pruned"


LOCAL_LOCATIONS = (Location.UPLOADS, Location.COMPACTED)


class FinalIndex(Record, frozen=True):
    commit: StripeCommit
    location: Location
    # Their concatenation is the round's payloads in order of host index.
    extents: tuple[Extent, ...] = ()
    # The same for archived updates: the digest of each object.
    block_digests: tuple[Digest, ...] = ()


class RoundResult(NamedTuple):
    """The objects that are never deleted, because re-execution cannot replace them."""

    # By digest: the round's delta, and those of its abandoned commits.
    deltas: dict[Digest, bytes]
    # By update digest: the records of its struck updates, with their labels.
    struck: dict[Digest, bytes]
