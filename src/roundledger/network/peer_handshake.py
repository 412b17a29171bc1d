"""Mutual authentication of two nodes, with or without TLS underneath.

Each side sends a `Hello` and then signs both hellos. TLS shows only that the peer is some node
of the run; this handshake shows which, and keeps other local users out on plaintext loopback.
"""

import secrets
from dataclasses import dataclass

from roundledger.protocol.digests import DIGEST_BYTES, Digest
from roundledger.protocol.encoding import Buffer, Label, Record, Unsigned, decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.signatures import (
    PublicKey,
    Signature,
    Signed,
    SigningKey,
    Statement,
    verify_signature,
)
from roundledger.protocol.versions import (
    PEER_PROTOCOL_RELEASE,
    PEER_PROTOCOL_VERSION,
    describe_protocol_mismatch,
)


@dataclass(frozen=True)
class PeerIdentity:
    run_id: Digest
    node_name: str
    key: SigningKey
    # The key of every node of the cluster, by node name.
    peer_keys: dict[str, PublicKey]
    key_generation: int = 0


class Hello(Record, frozen=True):
    protocol_version: Unsigned
    node_name: Label
    nonce: Digest


class Transcript(Statement, frozen=True):
    DOMAIN = "peer-handshake"

    signer: Hello
    verifier: Hello
    # Stops a third party from connecting to two nodes and relaying their proofs to each other.
    is_signer_caller: bool


class Proof(Record, frozen=True):
    signature: Signature


class Handshake:
    """One side of one connection. The side that connects names the node that it expects."""

    def __init__(self, identity: PeerIdentity, expected_name: str | None) -> None:
        self._identity = identity
        self._expected_name = expected_name
        self._hello = Hello(
            PEER_PROTOCOL_VERSION, identity.node_name, secrets.token_bytes(DIGEST_BYTES)
        )
        self._peer_hello: Hello | None = None

    @property
    def peer_name(self) -> str:
        """The name that the peer claims. It is authentic once the handshake has ended."""
        return self._peer_hello.node_name if self._peer_hello else ""

    def build_hello(self) -> bytes:
        return encode(self._hello)

    def receive_message(self, data: Buffer) -> bytes | None:
        """Return the next message to send, or None once the peer is authenticated."""
        identity, is_caller = self._identity, self._expected_name is not None
        if self._peer_hello is None:
            self._peer_hello = self._check_hello(decode(data, Hello))
            transcript = Transcript(self._hello, self._peer_hello, is_caller)
            return encode(Proof(identity.key.sign(identity.run_id, transcript).signature))
        transcript = Transcript(self._peer_hello, self._hello, not is_caller)
        signed = Signed(transcript, decode(data, Proof).signature)
        verify_signature(identity.run_id, signed, identity.peer_keys[self._peer_hello.node_name])
        return None

    def _check_hello(self, hello: Hello) -> Hello:
        if hello.protocol_version != PEER_PROTOCOL_VERSION:
            raise VerificationError(
                describe_protocol_mismatch(
                    "this node",
                    "the peer",
                    hello.protocol_version,
                    PEER_PROTOCOL_VERSION,
                    PEER_PROTOCOL_RELEASE,
                )
            )
        if hello.node_name not in self._identity.peer_keys:
            raise VerificationError(f"peer {hello.node_name!r} is not a node of this cluster")
        if self._expected_name not in (None, hello.node_name):
            raise VerificationError(f"peer is {hello.node_name}, expected {self._expected_name}")
        return hello
