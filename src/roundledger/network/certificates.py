"""X.509 certificates, all in PEM.

Clients verify the chain owner key -> run authority -> server. The authority and the servers use
P-256, which browsers accept; the owner's key is Ed25519. Nodes authenticate each other with
self-signed certificates from an allowlist, so that one can be withdrawn without the others.

`amend keys` replaces all of both kinds, and the new ones name a higher key generation.

The owner's key cannot be made to confuse a certificate with a statement: the signed bytes of a
certificate start with 0x30, and those of a statement with `roundledger/`.
"""

import ipaddress
import re
from datetime import UTC, datetime
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from roundledger.protocol.digests import Digest
from roundledger.protocol.signatures import KeySeed, PublicKey

# Certificates are always valid, because neither clients' nor nodes' wall clocks are relied on.
_NOT_BEFORE = datetime(1970, 1, 1, tzinfo=UTC)
_NOT_AFTER = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
_OWNER_NAME = "roundledger owner"
# An alternative name, which every other verifier ignores. Generation 0 has none.
_GENERATION_URI = "urn:roundledger:key-generation:"

_PrivateKey = ec.EllipticCurvePrivateKey | ed25519.Ed25519PrivateKey
_PublicKey = ec.EllipticCurvePublicKey | ed25519.Ed25519PublicKey


class PeerCertificate(NamedTuple):
    public_key: PublicKey
    pem: bytes
    generation: int


class ServerName(NamedTuple):
    node_name: str
    # None for an owner's own certificate, which no run has issued.
    authority_name: str | None
    generation: int


class RunAuthority:
    """Issues server certificates. Its key is never stored: the owner can certify a new one."""

    def __init__(self, run_id: Digest, owner_seed: KeySeed, generation: int = 0) -> None:
        self._name = format_authority_name(run_id)
        self._generation = generation
        self._key = ec.generate_private_key(ec.SECP256R1())
        owner_key = ed25519.Ed25519PrivateKey.from_private_bytes(owner_seed)
        builder = _start_certificate(self._name, self._key.public_key(), is_authority=True)
        self._owner_signed_certificate = _sign_certificate(builder, _OWNER_NAME, owner_key)
        # For browsers, curl and caches, which need a self-signed root.
        self.root_certificate = _sign_certificate(builder, self._name, self._key)

    def issue_server_identity(self, node_name: str, host: str) -> bytes:
        """Return a new private key followed by its certificate chain."""
        key = ec.generate_private_key(ec.SECP256R1())
        names = [_build_host_name(host), *_build_generation_names(self._generation)]
        builder = (
            _start_certificate(node_name, key.public_key(), is_authority=False)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.SERVER_AUTH]), critical=False)
        )
        certificate = _sign_certificate(builder, self._name, self._key)
        return _encode_private_key(key) + certificate + self._owner_signed_certificate


def build_trust_anchor(owner_key: PublicKey) -> bytes:
    """Wrap `owner_key` in a certificate. A verifier ignores the signature of a trust anchor."""
    public_key = ed25519.Ed25519PublicKey.from_public_bytes(owner_key)
    builder = _start_certificate(_OWNER_NAME, public_key, is_authority=True)
    return _sign_certificate(builder, "roundledger client", ed25519.Ed25519PrivateKey.generate())


def identify_server_certificate(der: bytes) -> ServerName:
    certificate = x509.load_der_x509_certificate(der)
    node_name, issuer_name = (
        name.rfc4514_string().removeprefix("CN=")
        for name in (certificate.subject, certificate.issuer)
    )
    if not issuer_name.startswith(format_authority_name(b"")):
        return ServerName(node_name, None, 0)
    return ServerName(node_name, issuer_name, _read_generation(certificate))


def decode_server_host(identity: bytes) -> str:
    """Return the host that `identity` is certified for. Raise `ValueError` if it is damaged."""
    host, *_ = _list_alternative_names(x509.load_pem_x509_certificates(identity)[0])
    return host


def format_authority_name(run_id: bytes) -> str:
    return f"roundledger run {run_id.hex()[:16]}"


def build_peer_certificate(node_name: str, seed: KeySeed, generation: int = 0) -> bytes:
    """Return the node's self-signed certificate."""
    key = ed25519.Ed25519PrivateKey.from_private_bytes(seed)
    builder = _start_certificate(node_name, key.public_key(), is_authority=False)
    if names := _build_generation_names(generation):
        builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
    return _sign_certificate(builder, node_name, key)


def encode_peer_key(seed: KeySeed) -> bytes:
    return _encode_private_key(ed25519.Ed25519PrivateKey.from_private_bytes(seed))


def decode_peer_key(identity: bytes) -> KeySeed:
    """Return the seed of the private key in `identity`. Raise `ValueError` if it has none."""
    key = serialization.load_pem_private_key(identity, password=None)
    if not isinstance(key, ed25519.Ed25519PrivateKey):
        raise ValueError("the private key is not an Ed25519 key")
    return key.private_bytes_raw()


def decode_peer_certificates(allowlist: bytes) -> dict[str, PeerCertificate]:
    """Return the certificates of `allowlist` by node name. Raise `ValueError` if it is damaged."""
    return {
        certificate.subject.rfc4514_string().removeprefix("CN="): PeerCertificate(
            certificate.public_key().public_bytes(
                serialization.Encoding.Raw, serialization.PublicFormat.Raw
            ),
            certificate.public_bytes(serialization.Encoding.PEM),
            _read_generation(certificate),
        )
        for certificate in x509.load_pem_x509_certificates(allowlist)
    }


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _build_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _build_generation_names(generation: int) -> list[x509.GeneralName]:
    return [x509.UniformResourceIdentifier(f"{_GENERATION_URI}{generation}")] if generation else []


def _list_alternative_names(certificate: x509.Certificate) -> list[str]:
    return [
        str(name.value)
        for extension in certificate.extensions
        if isinstance(extension.value, x509.SubjectAlternativeName)
        for name in extension.value
    ]


def _read_generation(certificate: x509.Certificate) -> int:
    for name in _list_alternative_names(certificate):
        if match := re.fullmatch(f"{_GENERATION_URI}([0-9]+)", name):
            return int(match[1])
    return 0


def _start_certificate(
    subject: str, public_key: _PublicKey, *, is_authority: bool
) -> x509.CertificateBuilder:
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_build_name(subject))
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(_NOT_BEFORE)
        .not_valid_after(_NOT_AFTER)
        .add_extension(x509.BasicConstraints(is_authority, path_length=None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _sign_certificate(builder: x509.CertificateBuilder, issuer: str, key: _PrivateKey) -> bytes:
    identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())
    builder = builder.issuer_name(_build_name(issuer)).add_extension(identifier, critical=False)
    algorithm = None if isinstance(key, ed25519.Ed25519PrivateKey) else hashes.SHA256()
    return builder.sign(key, algorithm).public_bytes(serialization.Encoding.PEM)


def _encode_private_key(key: _PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
