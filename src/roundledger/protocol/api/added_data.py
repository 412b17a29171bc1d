"""The aggregator endpoints that store and confirm the shards of an added dataset."""

from roundledger.protocol.api.common import Empty
from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.recipe import DatasetSpec
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import NamedStatement, Signed

MAX_SHARD_REQUEST_BYTES = 2 * 1024**2
# An aggregator deletes a dataset that has no order this long after it got its last shard.
LEASE_MS = 24 * 3_600_000


class StorageGrant(NamedStatement, frozen=True, kw_only=True):
    """The owner allows the shards of this dataset on the aggregators' disks."""

    DOMAIN = "storage-grant"

    spec: DatasetSpec


class StoreShardRequest(Message, frozen=True):
    grant: Signed[StorageGrant]
    shard_index: Unsigned
    data: bytes


STORE_SHARD = Endpoint(
    "store_shard",
    StoreShardRequest,
    Empty,
    "Store one shard of a dataset that the owner is about to add.",
    Route(NodeRole.AGGREGATOR, "POST", "/v1/added-shards"),
)


class ConfirmDatasetRequest(Message, frozen=True):
    spec: DatasetSpec


class ConfirmDatasetReply(Message, frozen=True):
    has_all_shards: bool


CONFIRM_DATASET = Endpoint(
    "confirm_dataset",
    ConfirmDatasetRequest,
    ConfirmDatasetReply,
    "Renew the lease of a dataset whose order is about to be logged, and look for its shards.",
    caller_role=NodeRole.REPLICA,
)
