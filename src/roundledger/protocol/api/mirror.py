"""Aggregator endpoints that say which objects the mirror has, so that no request meets a 404."""

from typing import Annotated

from msgspec import Meta

from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.identifiers import PositiveRoundField, RoundField
from roundledger.protocol.rpc import Endpoint, NodeRole, Route
from roundledger.protocol.signatures import Signature


class MirrorObject(Message, frozen=True):
    # The pattern keeps a faulty aggregator from choosing the path of a client's request.
    name: Annotated[str, Meta(pattern=r"^stripe-[0-9a-z-]{1,160}\.bin$")]
    # `hash_object` of its bytes.
    digest: Digest
    byte_count: Positive


class MirrorLocation(Message, frozen=True):
    # An object's URL is this, a slash and its name. None: the run has no mirror.
    url: str | None = None
    # Empty if the mirror lacks what was asked for.
    objects: tuple[MirrorObject, ...] = ()
    round_number: Unsigned = 0
    # Of weights: each object but the last holds this many in compact form.
    part_parameter_count: Unsigned = 0
    # The owner's, of `MirrorUrl`. A client sends no request to a URL without it.
    url_signature: Signature | None = None


class DeltaLookup(Message, frozen=True):
    stripe_index: Unsigned
    round_number: PositiveRoundField
    # None asks for the round's latest delta, which no commit may have confirmed yet.
    digest: Digest | None = None
    # How long to wait for the round's seal and for the delta's derivation.
    wait_ms: Unsigned = 0


class WeightsLookup(Message, frozen=True):
    stripe_index: Unsigned
    round_number: RoundField


_PATH = "/v1/stripes/{stripe_index}/rounds/{round_number}/mirror"

LOCATE_DELTA = Endpoint(
    "locate_delta",
    DeltaLookup,
    MirrorLocation,
    "Where the mirror has one stripe of a delta. The answer awaits an upload in progress.",
    Route(NodeRole.AGGREGATOR, "GET", f"{_PATH}/delta", is_round_traffic=True),
)
LOCATE_WEIGHTS = Endpoint(
    "locate_weights",
    WeightsLookup,
    MirrorLocation,
    "Where the mirror has one stripe of compact weights, of the nearest final round that it has.",
    Route(NodeRole.AGGREGATOR, "GET", f"{_PATH}/weights"),
)
