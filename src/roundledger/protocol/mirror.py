"""The request that a client sends to the mirror: a public bucket, or a CDN in front of it."""

from roundledger.protocol.api.stripes import ByteRange, RangeRead
from roundledger.protocol.rpc import Endpoint, Route


class MirrorRead(RangeRead, frozen=True):
    object_name: str


# No node serves this. The name of the called node is the URL from a `MirrorLocation`.
GET_MIRROR_OBJECT = Endpoint(
    "get_mirror_object",
    MirrorRead,
    ByteRange,
    "One object of the mirror. The request carries no credential.",
    Route(None, "GET", "/{object_name}", immutable=True),
)
