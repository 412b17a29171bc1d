"""What a witness signs, as C2SP signed notes with `cosignature/v1` signatures (Ed25519).

A note's three lines are the run, a round number and the digest of that round's checkpoint. See
journal/witnesses.md for the parts of those specifications that do not fit.
"""

import re
from base64 import b64decode, b64encode
from contextlib import suppress
from dataclasses import dataclass
from hashlib import sha256
from typing import Annotated, Self

import msgspec
import nacl.exceptions
import nacl.signing

from roundledger.protocol.digests import DIGEST_BYTES, Digest
from roundledger.protocol.encoding import Message, Positive, Unsigned
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.rpc import Endpoint, Route
from roundledger.protocol.signatures import KeySeed, PublicKey, SigningKey

MAX_WITNESS_COUNT = 32
MAX_NOTE_CHARACTERS = 64 * 1024
# `VERIFIER_KEY` or `VERIFIER_KEY@URL`.
WitnessTexts = Annotated[
    tuple[Annotated[str, msgspec.Meta(max_length=1024)], ...],
    msgspec.Meta(max_length=MAX_WITNESS_COUNT),
]

_SIGNATURE_TYPE = b"\x04"
_KEY_ID_BYTES, _TIMESTAMP_BYTES = 4, 8
_NAME_PATTERN = "[!-*,-?A-~]{1,200}"
_WITNESS_PATTERN = re.compile(
    rf"({_NAME_PATTERN})\+([0-9a-fA-F]{{8}})\+([A-Za-z0-9+/]{{44}})(?:@(\S+))?"
)


def format_note_text(run_id: Digest, round_number: int, checkpoint_digest: Digest) -> str:
    return f"roundledger/{run_id.hex()}\n{round_number}\n{b64encode(checkpoint_digest).decode()}\n"


def _build_message(text: str, time_seconds: int) -> bytes:
    return f"cosignature/v1\ntime {time_seconds}\n{text}".encode()


@dataclass(frozen=True)
class Witness:
    name: str
    public_key: PublicKey
    # None: only stored cosignatures count.
    url: str | None = None

    @classmethod
    def parse(cls, text: str) -> Self:
        match = _WITNESS_PATTERN.fullmatch(text.strip().strip("\"'"))
        if match and (key := b64decode(match[3]))[:1] == _SIGNATURE_TYPE:
            witness = cls(match[1], key[1:], match[4])
            if witness.key_id.hex() == match[2].lower():
                return witness
        raise ConfigurationError(
            f"witness {text!r:.200} is not the NAME+ID+KEY that `roundledger witness-key` prints, "
            "optionally followed by @URL"
        )

    @property
    def key_id(self) -> bytes:
        data = self.name.encode() + b"\n" + _SIGNATURE_TYPE + self.public_key
        return sha256(data).digest()[:_KEY_ID_BYTES]

    def __str__(self) -> str:
        key = b64encode(_SIGNATURE_TYPE + self.public_key).decode()
        return f"{self.name}+{self.key_id.hex()}+{key}" + (f"@{self.url}" if self.url else "")

    def find_signature(self, note: str, text: str) -> str | None:
        """Return the line of `note` with this witness's valid signature of `text`."""
        prefix = f"\N{EM DASH} {self.name} "
        for line in note.splitlines():
            with suppress(ValueError, nacl.exceptions.BadSignatureError):
                data = b64decode(line.removeprefix(prefix), validate=True)
                if line.startswith(prefix) and data.startswith(self.key_id):
                    offset = _KEY_ID_BYTES + _TIMESTAMP_BYTES
                    message = _build_message(text, int.from_bytes(data[_KEY_ID_BYTES:offset]))
                    nacl.signing.VerifyKey(self.public_key).verify(message, data[offset:])
                    return f"{line}\n"
        return None

    def find_signed_digest(self, note: str, run_id: Digest, round_number: int) -> Digest | None:
        """Return the checkpoint digest that `note` proves this witness to have signed."""
        with suppress(IndexError, ValueError):
            digest = b64decode(note.splitlines()[2], validate=True)
            text = format_note_text(run_id, round_number, digest)
            if len(digest) == DIGEST_BYTES and self.find_signature(note, text):
                return digest
        return None


def parse_witnesses(texts: tuple[str, ...]) -> tuple[Witness, ...]:
    """A key that counted twice could be a majority by itself."""
    witnesses = tuple(map(Witness.parse, texts))
    if len(witnesses) > MAX_WITNESS_COUNT:
        raise ConfigurationError(f"{len(texts)} witnesses exceed the limit of {MAX_WITNESS_COUNT}")
    if len({item.public_key for item in witnesses}) < len(witnesses):
        raise ConfigurationError("two of the witnesses have the same key")
    return witnesses


class WitnessKey:
    def __init__(self, name: str, seed: KeySeed) -> None:
        if not re.fullmatch(_NAME_PATTERN, name):
            raise ConfigurationError(
                f"witness name {name!r:.200} must be 1 to 200 ASCII characters without spaces, + "
                "and @, such as witness.example.org"
            )
        self._key = nacl.signing.SigningKey(seed)
        # The same key. No statement starts like the message of a note.
        self.credential_key = SigningKey(seed)
        self.witness = Witness(name, bytes(self._key.verify_key))

    def sign_note(self, text: str, time_seconds: int) -> str:
        signature = self._key.sign(_build_message(text, time_seconds)).signature
        data = self.witness.key_id + time_seconds.to_bytes(_TIMESTAMP_BYTES) + signature
        return f"{text}\n\N{EM DASH} {self.witness.name} {b64encode(data).decode()}\n"


class CosignatureRead(Message, frozen=True):
    run_id: Digest
    round_number: Positive


class CosignatureReply(Message, frozen=True):
    # None if the witness has not cosigned that round.
    note: Annotated[str, msgspec.Meta(max_length=MAX_NOTE_CHARACTERS)] | None
    # The latest round of the run that it has cosigned, or 0.
    last_round: Unsigned


# Not in `protocol.api`, which describes a run's own nodes.
GET_COSIGNATURE = Endpoint(
    "get_cosignature",
    CosignatureRead,
    CosignatureReply,
    "A witness's signed note about the checkpoint of a final round.",
    Route(None, "GET", "/v1/cosignatures/{run_id}/{round_number}"),
)
