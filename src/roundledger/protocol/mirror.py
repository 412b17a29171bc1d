"""The mirror is a public bucket, or a CDN in front of it. This has its URL and its one request."""

from roundledger.protocol.api.stripes import ByteRange, RangeRead
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.rpc import Endpoint, Route
from roundledger.protocol.signatures import (
    SIGNATURE_BYTES,
    NamedStatement,
    PublicKey,
    Signed,
    verify_signature,
)


class MirrorUrl(NamedStatement, frozen=True, kw_only=True):
    """The owner signs it, so that no server can choose where clients send requests."""

    DOMAIN = "mirror-url"

    url: str


def verify_mirror_url(
    run_id: Digest, owner_key: PublicKey, url: str, signature: bytes | None
) -> None:
    if signature is None or len(signature) != SIGNATURE_BYTES:
        raise VerificationError(f"the mirror's URL {url!r:.200} has no signature of the owner")
    verify_signature(run_id, Signed(MirrorUrl(url=url), signature), owner_key)


class MirrorRead(RangeRead, frozen=True):
    object_name: str
    # The size that an aggregator has named. A longer reply is refused.
    object_bytes: int | None = None


# No node serves this. The name of the called node is the URL from a `MirrorLocation`.
GET_MIRROR_OBJECT = Endpoint(
    "get_mirror_object",
    MirrorRead,
    ByteRange,
    "One object of the mirror. The request carries no credential.",
    Route(None, "GET", "/{object_name}", immutable=True),
)
