"""What a final round's result file holds."""

from enum import StrEnum
from typing import NamedTuple

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record
from roundledger.server.aggregator.store.records import Extent
from roundledger.server.aggregator.stripe import StripeCommit


class Location(StrEnum):
    """Where a round's content is: its updates, or their sum. The local values are file suffixes."""

    # The segment to which the uploads were appended.
    UPLOADS = "uploads"
    # A segment of the accepted payloads alone.
    COMPACTED = "compacted"
    ARCHIVED = "archived"
    # The sum replaces the updates after `retention_rounds`.
    SUM = "sum"
    ARCHIVED_SUM = "archived_sum"
    # Format version 2 deleted the updates without keeping their sum.
    PRUNED = "pruned"


UPDATE_LOCATIONS = (Location.UPLOADS, Location.COMPACTED)
LOCAL_LOCATIONS = (*UPDATE_LOCATIONS, Location.SUM)
ARCHIVED_LOCATIONS = (Location.ARCHIVED, Location.ARCHIVED_SUM)
SUM_LOCATIONS = (Location.SUM, Location.ARCHIVED_SUM)
PRUNED_LOCATIONS = (*SUM_LOCATIONS, Location.PRUNED)


class FinalIndex(Record, frozen=True):
    commit: StripeCommit
    location: Location
    # Their concatenation is the round's payloads in order of host index, or their sum. An archived
    # sum has one extent, for its size.
    extents: tuple[Extent, ...] = ()
    # The same for archived content: the digest of each object.
    block_digests: tuple[Digest, ...] = ()

    def count_content_bytes(self, payload_bytes: int) -> int:
        if self.location in SUM_LOCATIONS:
            return sum(extent.byte_count for extent in self.extents)
        return self.commit.update_count * payload_bytes


class RoundResult(NamedTuple):
    """The objects that are never deleted, because re-execution cannot replace them."""

    # By digest: the round's delta, and those of its abandoned commits.
    deltas: dict[Digest, bytes]
    # By update digest: the records of its struck updates, with their labels.
    struck: dict[Digest, bytes]
