"""Aggregator endpoints for clients: uploads, and downloads of immutable bytes."""

from enum import StrEnum

from roundledger.protocol.api.common import Reply
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.identifiers import (
    PositiveRoundField,
    RoundField,
)
from roundledger.protocol.merkle import MerkleProof
from roundledger.protocol.rpc import Endpoint, NodeRole, Route


class ContributionStatus(StrEnum):
    # This stripe is durable on its write quorum. The header is not in the ledger yet.
    STORED = "stored"
    ACCEPTED = "accepted"
    COMMITTED = "committed"
    FINAL = "final"
    # Another executor filled the slot first. The host has the credit either way.
    SUPERSEDED = "superseded"


class StripeUpload(Message, frozen=True):
    header: SignedHeader
    # Proves `hash_object(payload)` under the update digest. Its leaf index is the stripe index.
    proof: MerkleProof
    payload: memoryview
    min_log_index: Unsigned = 0
    # How long to wait for the header's acceptance before answering `stored`.
    wait_ms: Unsigned = 0
    # A retry with an empty `payload`. The answer is not_found if this aggregator needs the bytes.
    omits_payload: bool = False
    # With `omits_payload`: how long the request may wait for its turn before the answer `queued`.
    queue_wait_ms: Unsigned = 0


class UploadReply(Reply, frozen=True):
    status: ContributionStatus
    # The links of the group are full, so send `omits_payload` first and wait for a turn.
    is_congested: bool = False


class RangeRead(Message, frozen=True, kw_only=True):
    """A read of immutable bytes. Over HTTP, the two fields travel as a `Range` header."""

    offset: Unsigned = 0
    max_bytes: Positive | None = None


class ByteRange(Message, frozen=True):
    """The reply to a `RangeRead`. Over HTTP, the body is `data` alone."""

    data: memoryview
    total_bytes: Unsigned
    # False if a rollback can change the bytes, or a takedown remove them. Caches must skip those.
    is_permanent: bool = True


class WholeObjectRange(ByteRange, frozen=True, kw_only=True):
    """From a cache that ignored the range. A caller that needs further ranges takes them here."""

    whole_data: memoryview


class ObjectRead(RangeRead, frozen=True):
    stripe_index: Unsigned
    # The round that produced the object. The initial weights have round 0.
    round_number: RoundField
    digest: Digest


class UpdatesRead(RangeRead, frozen=True):
    stripe_index: Unsigned
    round_number: PositiveRoundField
    # The stripe's aggregate digest in that round.
    digest: Digest
    # Required until the round is final, because two commits can have the same sum.
    seal_index: Unsigned | None = None


class DatasetRead(RangeRead, frozen=True):
    # The dataset's Merkle root.
    digest: Digest
    chunk_index: Unsigned


def _build_route(path: str, *, is_round_traffic: bool = False) -> Route:
    return Route(
        NodeRole.AGGREGATOR, "GET", path, immutable=True, is_round_traffic=is_round_traffic
    )


UPLOAD_STRIPE = Endpoint(
    "upload_stripe",
    StripeUpload,
    UploadReply,
    "Submit one stripe of an update. A retry returns the contribution's present status.",
    Route(NodeRole.AGGREGATOR, "POST", "/v1/stripes"),
)
GET_WEIGHTS = Endpoint(
    "get_weights",
    ObjectRead,
    ByteRange,
    "One stripe of weights, as little-endian int32.",
    _build_route("/v1/stripes/{stripe_index}/rounds/{round_number}/weights/{digest}"),
)
GET_DELTA = Endpoint(
    "get_delta",
    ObjectRead,
    ByteRange,
    "One stripe of the encoded difference between a round's base and its weights.",
    _build_route(
        "/v1/stripes/{stripe_index}/rounds/{round_number}/delta/{digest}", is_round_traffic=True
    ),
)
GET_UPDATES = Endpoint(
    "get_updates",
    UpdatesRead,
    ByteRange,
    "One stripe of every update of a committed round, concatenated in order of host index.",
    _build_route("/v1/stripes/{stripe_index}/rounds/{round_number}/updates/{digest}"),
)
GET_SUM = Endpoint(
    "get_sum",
    ObjectRead,
    ByteRange,
    "One stripe of the sum that replaced a final round's updates, by its aggregate digest.",
    _build_route("/v1/stripes/{stripe_index}/rounds/{round_number}/sum/{digest}"),
)
GET_STRUCK_UPDATE = Endpoint(
    "get_struck_update",
    ObjectRead,
    ByteRange,
    "One stripe of an update that was struck from a committed round, by its update digest.",
    _build_route("/v1/stripes/{stripe_index}/rounds/{round_number}/struck/{digest}"),
)
GET_OPTIMIZER = Endpoint(
    "get_optimizer",
    ObjectRead,
    ByteRange,
    "One stripe of the optimizer state that a run inherited, or with which it ended.",
    _build_route("/v1/stripes/{stripe_index}/rounds/{round_number}/optimizer/{digest}"),
)
GET_DATASET_CHUNK = Endpoint(
    "get_dataset_chunk",
    DatasetRead,
    ByteRange,
    "One encoded dataset chunk with its Merkle proof.",
    _build_route("/v1/dataset/{digest}/{chunk_index}", is_round_traffic=True),
)
