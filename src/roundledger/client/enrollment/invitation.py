"""The token that an owner sends to a volunteer: everything needed to find, trust and join a run."""

import base64
import re

from roundledger.client.calls.fallback_urls import normalize_replica_url
from roundledger.client.calls.key_generations import KeyGeneration, record_generation
from roundledger.network.tls import ServerTrust, normalize_url
from roundledger.protocol.digests import Digest, hash_bytes
from roundledger.protocol.encoding import Record, decode, encode
from roundledger.protocol.enrollment import Invite, InviteHolder
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.identifiers import (
    ParticipantField,
)
from roundledger.protocol.rpc import NodeRole
from roundledger.protocol.signatures import (
    KeySeed,
    PublicKey,
    Signature,
    Signed,
    SigningKey,
    verify_signature,
)
from roundledger.protocol.versions import FormatVersionError, check_format_version

FORMAT_VERSION = 1
# That of a token whose data is an `_Envelope`.
ENVELOPE_FORMAT_VERSION = 2
MAX_TOKEN_CHARACTERS = 16_384
_CHECKSUM_BYTES = 4
# What mail and chat programs add: whitespace, invisible line-break hints, quotes and brackets.
_DECORATION = re.compile(r"""[\s\u00ad\u200b\ufeff"'`<>\u2018\u2019\u201c\u201d]""")
_LINK_MARKER = "link_"
_TOKEN = re.compile(rf"rl([0-9]{{1,4}})_({_LINK_MARKER})?(.*)")


class _Payload(Record, frozen=True):
    """An `Invitation` without the invite's public key, which follows from the seed."""

    replica_urls: tuple[str, ...]
    run_id: Digest
    owner_key: PublicKey
    system_roots: bool
    holder: ParticipantField | InviteHolder
    is_host: bool
    is_auditor: bool
    signature: Signature
    invite_key_seed: KeySeed


class _Envelope(Record, frozen=True):
    """The data of a token that was issued after `amend keys`."""

    generation: Signed[KeyGeneration]
    payload: bytes


class Invitation(Record, frozen=True):
    """A secret until it is redeemed: whoever holds it can enroll one key."""

    # In order of replica index.
    replica_urls: tuple[str, ...]
    run_id: Digest
    owner_key: PublicKey
    invite: Signed[Invite]
    invite_key_seed: KeySeed
    # See `ServerTrust.system_roots`.
    system_roots: bool = False

    def __repr__(self) -> str:
        return f"Invitation({self.invite.body.name})"

    @property
    def trust(self) -> ServerTrust:
        return ServerTrust(self.owner_key, self.system_roots, run_id=self.run_id)

    @property
    def node_urls(self) -> dict[str, str]:
        urls = enumerate(map(normalize_url, self.replica_urls))
        return {NodeRole.REPLICA.format_name(index): url for index, url in urls}


def format_invitation(
    invitation: Invitation, generation: Signed[KeyGeneration] | None = None
) -> str:
    invite = invitation.invite.body
    return encode_token(
        _Payload(
            invitation.replica_urls,
            invitation.run_id,
            invitation.owner_key,
            invitation.system_roots,
            invite.holder,
            invite.is_host,
            invite.is_auditor,
            invitation.invite.signature,
            invitation.invite_key_seed,
        ),
        generation,
    )


def encode_token(
    record: Record, generation: Signed[KeyGeneration] | None = None, *, is_link: bool = False
) -> str:
    """Return one word of base32, so letter case does not matter."""
    version, payload = FORMAT_VERSION, encode(record)
    if generation:
        version, payload = ENVELOPE_FORMAT_VERSION, encode(_Envelope(generation, payload))
    text = base64.b32encode(payload + _compute_checksum(payload)).decode()
    return f"rl{version}_{_LINK_MARKER * is_link}{text.rstrip('=').lower()}"


def parse_invitation(token: str) -> Invitation:
    """Decode and verify a pasted token. Error messages never repeat it.

    This process then refuses the server certificates that were replaced before the token's issue.
    """
    is_link, encoded_payload, generation = decode_token(token)
    if is_link:
        raise ConfigurationError("this is a sign-up link; pass it to `roundledger join`")
    try:
        payload = decode(encoded_payload, _Payload)
        invite_key = SigningKey(payload.invite_key_seed).public_key
        invite = Signed(
            Invite(payload.holder, payload.is_host, payload.is_auditor, invite_key),
            payload.signature,
        )
        verify_signature(payload.run_id, invite, payload.owner_key)
        if generation:
            record_generation(generation, payload.run_id, payload.owner_key)
    except VerificationError as error:
        raise ConfigurationError(f"the invite is not valid: {error}") from error
    return Invitation(
        tuple(map(normalize_replica_url, payload.replica_urls)),
        payload.run_id,
        payload.owner_key,
        invite,
        payload.invite_key_seed,
        payload.system_roots,
    )


def _compute_checksum(payload: bytes) -> bytes:
    return hash_bytes("invitation", payload)[:_CHECKSUM_BYTES]


def decode_token(token: str) -> tuple[bool, bytes, Signed[KeyGeneration] | None]:
    """Return whether it is a sign-up link, its payload, and its unverified key generation."""
    if len(token) > MAX_TOKEN_CHARACTERS:
        raise ConfigurationError(
            f"the invite has {len(token)} characters; the limit is {MAX_TOKEN_CHARACTERS}"
        )
    match = _TOKEN.fullmatch(_DECORATION.sub("", token).lower())
    if match is None:
        raise ConfigurationError(f"this is not an invite: it must start with rl{FORMAT_VERSION}_")
    version, link_marker, text = match.groups()
    if int(version) != FORMAT_VERSION:
        check_format_version("the invite", int(version), ENVELOPE_FORMAT_VERSION)
    damage_message = "the invite is truncated or mistyped (checksum mismatch); copy all of it again"
    try:
        data = base64.b32decode(text + "=" * (-len(text) % 8), casefold=True)
    except ValueError as error:
        raise ConfigurationError(damage_message) from error
    payload, checksum = data[:-_CHECKSUM_BYTES], data[-_CHECKSUM_BYTES:]
    if checksum != _compute_checksum(payload):
        raise ConfigurationError(damage_message)
    if int(version) == FORMAT_VERSION:
        return bool(link_marker), payload, None
    try:
        envelope = decode(payload, _Envelope)
    except VerificationError as error:
        raise FormatVersionError(
            f"the invite does not have format version {version}, which its prefix states"
        ) from error
    return bool(link_marker), envelope.payload, envelope.generation
