"""Domain-separated BLAKE3 digests."""

from typing import Annotated

import msgspec
from blake3 import blake3

from roundledger.protocol.encoding import Buffer, encode
from roundledger.protocol.errors import CorruptMemoryError

DIGEST_BYTES = 32
# BLAKE3 needs a whole input to fill its SIMD lanes from the start, which is worth a short copy.
_MAX_JOINED_BYTES = 128 * 1024
Digest = Annotated[bytes, msgspec.Meta(min_length=DIGEST_BYTES, max_length=DIGEST_BYTES)]


def _build_prefix(domain: str) -> bytes:
    return f"roundledger/1/{domain}\0".encode()


class _PrefixCache(dict[str, bytes]):
    def __missing__(self, domain: str) -> bytes:
        return self.setdefault(domain, _build_prefix(domain))


_prefixes = _PrefixCache()
# Returns the bytes that start every hashed or signed message of a domain.
get_domain_prefix = _prefixes.__getitem__


def verify_domain_prefixes() -> None:
    """Raise `CorruptMemoryError` if a cached prefix, or the name of its domain, has changed.

    A changed string keeps its former hash, so a lookup with a new copy of it fails.
    """
    for domain, prefix in _prefixes.copy().items():
        if prefix != _build_prefix(domain) or domain.encode().decode() not in _prefixes:
            raise CorruptMemoryError(f"the prefix of domain {domain!r} changed in memory")


def create_hasher(domain: str) -> blake3:
    """Return an incremental hasher for `domain`. Its output can have any length."""
    return blake3(get_domain_prefix(domain))


def hash_bytes(domain: str, data: Buffer) -> Digest:
    if len(data) <= _MAX_JOINED_BYTES:
        return blake3(b"".join((get_domain_prefix(domain), data))).digest()
    return create_hasher(domain).update(data).digest()


def hash_values(domain: str, *values: object) -> Digest:
    """Hash the canonical encoding of the array `values`."""
    return hash_bytes(domain, encode(values))


def hash_object(data: Buffer) -> Digest:
    """Return the content address of one stripe of weights, of a delta or of an update.

    It excludes the run id, because the manifest itself names the initial weights. The signed
    or logged record that carries a content address binds it to its run.
    """
    return hash_bytes("object", data)
