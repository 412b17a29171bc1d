"""Endpoints that aggregators call on each other."""

from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.stripes import ByteRange, ObjectRead, RangeRead
from roundledger.protocol.checksums import CheckedMessage
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import BulkMessage, Message, Unsigned
from roundledger.protocol.identifiers import PositiveRoundField
from roundledger.protocol.rpc import Endpoint
from roundledger.server.aggregator.store.final_index import FinalIndex
from roundledger.server.aggregator.store.records import Siblings
from roundledger.server.aggregator.store.round_inventory import RoundInventory
from roundledger.training.screens import StripeStatistics


class RelayRequest(BulkMessage, frozen=True):
    """One stripe of updates. The receiver checks each against its header."""

    stripe_index: Unsigned
    # A receiver that is behind this index cannot judge the headers yet.
    log_index: Unsigned
    headers: tuple[SignedHeader, ...]
    proofs: tuple[Siblings, ...]
    # None asks only whether the receiver has stored the update already.
    payloads: tuple[memoryview | None, ...]


class RelayReply(CheckedMessage, frozen=True):
    # For each update, whether it is durable on the receiver's disk.
    is_stored: tuple[bool, ...]
    # For a request without payloads: whether the receiver writes, or wrote, each to the group.
    is_replicating: tuple[bool, ...] = ()


class FetchRequest(Message, frozen=True):
    stripe_index: Unsigned
    round_number: PositiveRoundField
    update_digests: tuple[Digest, ...]


class FetchReply(BulkMessage, frozen=True):
    proofs: tuple[Siblings, ...]
    # None for each update that the receiver lacks.
    payloads: tuple[memoryview | None, ...]


class IndexRequest(Message, frozen=True):
    stripe_index: Unsigned
    round_number: PositiveRoundField


class InventoryReply(CheckedMessage, frozen=True):
    # None if the receiver knows of no loss in the round.
    inventory: RoundInventory | None


class ParityRequest(Message, frozen=True):
    stripe_index: Unsigned
    round_number: PositiveRoundField
    # Asks instead for the kept copy of this update, which read removed data.
    update_index: Unsigned | None = None


class ParityReply(Message, frozen=True):
    parity: memoryview


class BackupRead(RangeRead, frozen=True):
    stripe_index: Unsigned
    round_number: PositiveRoundField
    # The aggregate digest, which is not the hash of the backup's bytes.
    digest: Digest


class FinalStateRequest(Message, frozen=True):
    stripe_index: Unsigned
    min_round: PositiveRoundField


class FinalStateReply(Message, frozen=True):
    round_number: PositiveRoundField
    # `compute_checksum` of the weights and of the optimizer state.
    checksums: tuple[bytes, ...]


class ForwardedHeaders(Message, frozen=True):
    headers: tuple[SignedHeader, ...]


class StatisticsRequest(Message, frozen=True):
    stripe_index: Unsigned
    round_number: PositiveRoundField
    seal_index: Unsigned
    commit_index: Unsigned


class StatisticsReply(Message, frozen=True):
    statistics: StripeStatistics


RELAY_UPDATES = Endpoint(
    "relay_updates", RelayRequest, RelayReply, "Store uploads that another member received."
)
FETCH_UPDATES = Endpoint(
    "fetch_updates", FetchRequest, FetchReply, "Stored updates of a non-final round."
)
FETCH_OBJECT = Endpoint(
    "fetch_object",
    ObjectRead,
    ByteRange,
    "A stored delta, or weights or optimizer state, in memory or pinned. It rebuilds nothing.",
)
FETCH_INDEX = Endpoint(
    "fetch_index", IndexRequest, FinalIndex, "Where a member keeps the updates of a final round."
)
FETCH_INVENTORY = Endpoint(
    "fetch_inventory", IndexRequest, InventoryReply, "What is left of an incomplete final round."
)
FETCH_PARITY = Endpoint(
    "fetch_parity", ParityRequest, ParityReply, "The XOR of the updates of an archived round."
)
FETCH_BACKUP = Endpoint("fetch_backup", BackupRead, ByteRange, "The backup of an archived round.")
PIN_FINAL_STATE = Endpoint(
    "pin_final_state",
    FinalStateRequest,
    FinalStateReply,
    "Keep the latest stored state of a final round, so that `fetch_object` serves it.",
)
FORWARD_HEADERS = Endpoint(
    "witness_headers",
    ForwardedHeaders,
    Empty,
    "Durably keep verified headers that fill no slot, to compare them with later ones.",
)
GET_STATISTICS = Endpoint(
    "get_statistics",
    StatisticsRequest,
    StatisticsReply,
    "The screening statistics of one stripe of a committed round.",
)
