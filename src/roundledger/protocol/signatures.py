"""Ed25519 signatures, domain-separated and bound to a run id."""

import re
from typing import Annotated, ClassVar, Generic, TypeVar

import msgspec
import nacl.bindings
import nacl.exceptions

from roundledger.protocol.digests import Digest, get_domain_prefix, hash_values
from roundledger.protocol.encoding import Record, encode
from roundledger.protocol.errors import ConfigurationError, VerificationError

KEY_SEED_BYTES = 32
KeySeed = Annotated[bytes, msgspec.Meta(min_length=KEY_SEED_BYTES, max_length=KEY_SEED_BYTES)]
PublicKey = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
SIGNATURE_BYTES = 64
Signature = Annotated[bytes, msgspec.Meta(min_length=SIGNATURE_BYTES, max_length=SIGNATURE_BYTES)]
# A signature, and optionally a digest that it covers too. Records are positional, so a released
# statement cannot gain a field.
ExtendedSignature = Annotated[bytes, msgspec.Meta(min_length=SIGNATURE_BYTES, max_length=96)]


def parse_public_key(key: PublicKey | str, parameter_name: str = "owner_key") -> PublicKey:
    """Return a key that a user passed as its 32 bytes, or pasted as hexadecimal digits."""
    digits = key.hex() if isinstance(key, bytes) else str(key).strip().strip("\"'")
    if not re.fullmatch(r"[0-9a-fA-F]{64}", digits):
        raise ConfigurationError(f"{parameter_name} must be 64 hexadecimal digits, not {key!r:.80}")
    return bytes.fromhex(digits)


class Statement(Record, frozen=True):
    """A record that can be signed. Each subclass has its own `DOMAIN`."""

    DOMAIN: ClassVar[str]
    # Whether its signature may name the amendments of its round, such as its exclusions.
    NAMES_EXCLUSIONS: ClassVar[bool] = False


class NamedStatement(Statement, frozen=True, array_like=False, omit_defaults=True):
    """A `Statement` that is encoded and declared like a `NamedRecord`."""


StatementT = TypeVar("StatementT", bound=Statement)


class Signed(Record, Generic[StatementT], frozen=True, gc=False):
    """A statement and a signature that the receiver has yet to pass to `verify_signature`."""

    body: StatementT
    signature: ExtendedSignature

    @property
    def exclusions_digest(self) -> Digest | None:
        """After a restore, a slot can recur with other exclusions and so with another result."""
        return self.signature[SIGNATURE_BYTES:] or None


def _build_message(run_id: Digest, statement: Statement) -> bytes:
    return get_domain_prefix(statement.DOMAIN) + run_id + encode(statement)


class SigningKey:
    def __init__(self, seed: KeySeed) -> None:
        self.public_key, self._secret_key = nacl.bindings.crypto_sign_seed_keypair(seed)

    def sign(
        self, run_id: Digest, statement: StatementT, exclusions_digest: Digest | None = None
    ) -> Signed[StatementT]:
        suffix = exclusions_digest or b""
        signed_message = nacl.bindings.crypto_sign(
            _build_message(run_id, statement) + suffix, self._secret_key
        )
        return Signed(statement, signed_message[:SIGNATURE_BYTES] + suffix)


def hash_verification(run_id: Digest, signed: Signed[StatementT], public_key: PublicKey) -> Digest:
    """Return a digest of the inputs of `verify_signature`. Equal digests have equal results."""
    return hash_values("signature-check", run_id, signed.body.DOMAIN, signed, public_key)


def verify_signature(
    run_id: Digest, signed: Signed[StatementT], public_key: PublicKey
) -> StatementT:
    """Return the statement, or raise unless `public_key` signed it for `run_id`."""
    signature, suffix = signed.signature[:SIGNATURE_BYTES], signed.signature[SIGNATURE_BYTES:]
    if suffix and not signed.body.NAMES_EXCLUSIONS:
        raise VerificationError(f"{signed.body.DOMAIN} signature exceeds {SIGNATURE_BYTES} bytes")
    message = _build_message(run_id, signed.body) + suffix
    try:
        nacl.bindings.crypto_sign_open(signature + message, public_key)
    except nacl.exceptions.BadSignatureError as error:
        raise VerificationError(
            f"{signed.body.DOMAIN} signature is not valid for key {public_key.hex()} "
            f"and run {run_id.hex()}"
        ) from error
    return signed.body
