"""TLS contexts for clients and nodes, and the rule that plaintext stays on loopback."""

import ipaddress
import logging
import re
import socket
import ssl
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any, NoReturn
from urllib.parse import urlsplit

from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.signatures import PublicKey

# Every TLS 1.3 peer supports P-256. Without a limit, the client's first choice sets the cost of a
# handshake, and P-384 takes ten times as long. See journal/outage-recovery.md.
KEY_EXCHANGE_CURVE = "prime256v1"
# Later versions prefer a post-quantum hybrid, which is fast too and which the limit would exclude.
LIMITS_KEY_EXCHANGE = ssl.OPENSSL_VERSION_INFO < (3, 5)
# A host name or an address, and a port. The HTTP client raises `ValueError` for some others.
_AUTHORITY = re.compile(r"(?:[\w.-]+|\[[\w.:%]+\])(?::[0-9]*)?", re.ASCII)

# A node name, and the key generation that replaced all earlier certificates of that node.
CertificateId = tuple[str, int]


@dataclass(frozen=True)
class ServerTrust:
    """The server certificates that a client accepts."""

    # The owner's key signs the run's certificate authority, so this key is the whole pin.
    owner_key: PublicKey
    # Also accept the operating system's authorities, for an owner's own certificate.
    system_roots: bool = False
    # Those that `amend keys` has replaced. Only the run directory lists them.
    revoked_certificates: frozenset[CertificateId] = frozenset()
    # If set, the owner's other runs are refused, whose revocations that list lacks.
    run_id: bytes | None = None


@dataclass(frozen=True)
class PeerContexts:
    client: ssl.SSLContext
    server: ssl.SSLContext


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


def check_listener(listener: socket.socket, *, is_encrypted: bool) -> None:
    host = listener.getsockname()[0]
    if not is_encrypted and not is_loopback(host):
        raise ConfigurationError(f"listening on {host} needs TLS, because it is not loopback")


def normalize_url(url: str) -> str:
    """Return the base URL of a node without a trailing slash. Raise if it is not safe to use."""
    try:
        parts = urlsplit(url.strip())._replace(fragment="")  # A dashboard address has one.
        is_valid = parts.scheme in ("http", "https") and parts.port != 0
        (parts.hostname or "").encode("idna")  # Rejects what a resolver cannot encode.
    except ValueError as error:
        raise ConfigurationError(f"URL {url!r} is malformed: {error}") from error
    if not (is_valid and parts.hostname and _AUTHORITY.fullmatch(parts.netloc)) or parts.query:
        raise ConfigurationError(
            f"URL {url!r} must have the form https://HOST:PORT, or http://HOST:PORT on loopback"
        )
    if parts.scheme == "http" and not is_loopback(parts.hostname):
        raise ConfigurationError(f"URL {url!r} must use https, because its host is not loopback")
    return parts.geturl().rstrip("/")


def select_valid_urls(node_urls: Mapping[str, str]) -> dict[str, str]:
    """A stored ledger may hold an order that added a referee with a malformed URL."""
    valid_urls = {}
    for node_name, url in node_urls.items():
        with suppress(ConfigurationError):
            normalize_url(url)
            valid_urls[node_name] = url
    return valid_urls


def parse_address(address: str) -> tuple[str, int]:
    """Split `HOST:PORT` or `[IPV6]:PORT`."""
    try:
        parts = urlsplit(f"//{address.strip()}")
        if parts.hostname and parts.port is not None and not parts.path:
            return parts.hostname, parts.port
    except ValueError as error:
        raise ConfigurationError(f"address {address!r} is malformed: {error}") from error
    raise ConfigurationError(f"address {address!r} must have the form HOST:PORT")


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def _is_actionable(record: logging.LogRecord) -> bool:
    """uvloop closes a cancelled connection, and then still tries to end its TLS handshake."""
    error = record.exc_info[1] if record.exc_info else None
    is_closed = isinstance(error, RuntimeError) and "the handler is closed" in str(error)
    return not (is_closed and str(record.msg).startswith("Fatal error on SSL protocol"))


def _create_context(protocol: int) -> ssl.SSLContext:
    logging.getLogger("asyncio").addFilter(_is_actionable)
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    if LIMITS_KEY_EXCHANGE:
        context.set_ecdh_curve(KEY_EXCHANGE_CURVE)
    if protocol == ssl.PROTOCOL_TLS_SERVER:
        context.num_tickets = 0  # asyncio clients cannot resume a session.
    return context


@cache
def get_client_context(trust: ServerTrust) -> ssl.SSLContext:
    """Return the context that all clients of this process with the same `trust` share."""
    # Imported here so that clients on plaintext loopback do not load `cryptography`.
    from roundledger.network.certificates import build_trust_anchor

    context = _create_context(ssl.PROTOCOL_TLS_CLIENT)
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    context.load_verify_locations(cadata=build_trust_anchor(trust.owner_key).decode())
    if trust.system_roots:
        context.load_default_certs()
    context.sslobject_class = _create_checking_class(trust)
    return context


@cache
def get_seen_generations(owner_key: PublicKey) -> dict[str, int]:
    """Return this process's table of the highest key generation, by the name of each authority."""
    return {}


def revoke_node_certificate(owner_key: PublicKey, run_id: bytes, node_name: str) -> None:
    """Refuse every certificate of a removed node. The table of generations records that too."""
    from roundledger.network.certificates import format_authority_name

    get_seen_generations(owner_key)[f"{format_authority_name(run_id)} {node_name}"] = 1


def _create_checking_class(trust: ServerTrust) -> type[ssl.SSLObject]:
    """OpenSSL's revocation lists need the key of the authority, which is never stored."""
    from roundledger.network import certificates

    seen_generations = get_seen_generations(trust.owner_key)

    class CheckingObject(ssl.SSLObject):
        _server = certificates.ServerName("", None, 0)

        def do_handshake(self) -> None:
            super().do_handshake()
            der = self.getpeercert(binary_form=True) or b""
            self._server = certificates.identify_server_certificate(der)
            node_name, authority_name, generation = self._server
            if authority_name is None:
                return
            for name, min_generation in trust.revoked_certificates:
                if name == node_name:
                    self._check_generation(min_generation)
            if trust.run_id and authority_name != certificates.format_authority_name(trust.run_id):
                _refuse_certificate(f"this certificate of {node_name} belongs to another run")
            self._check_generation(seen_generations.get(authority_name, 0))
            if generation:
                seen_generations[authority_name] = generation

        def write(self, data: Any) -> int:
            # Another node can show a later generation while this connection is in a pool.
            self._check_generation(seen_generations.get(self._server.authority_name or "", 0))
            return super().write(data)

        def _check_generation(self, min_generation: int) -> None:
            node_name, authority_name, _ = self._server
            if f"{authority_name} {node_name}" in seen_generations:
                _refuse_certificate(f"the owner has removed {node_name} from the run")
            if self._server.generation < min_generation:
                _refuse_certificate(
                    f"`amend keys` has replaced this certificate of {self._server.node_name} "
                    f"by one of key generation {min_generation}"
                )

    return CheckingObject


def _refuse_certificate(message: str) -> NoReturn:
    error = ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, message)
    error.verify_message = message
    raise error


def create_server_context(chain_path: Path, key_path: Path) -> ssl.SSLContext:
    return _load_chain(_create_context(ssl.PROTOCOL_TLS_SERVER), chain_path, key_path)


def create_peer_contexts(identity_path: Path, peers_path: Path) -> PeerContexts:
    """Return contexts for mutual TLS that accept exactly the certificates in `peers_path`."""
    contexts = PeerContexts(
        _create_context(ssl.PROTOCOL_TLS_CLIENT), _create_context(ssl.PROTOCOL_TLS_SERVER)
    )
    for context in (contexts.client, contexts.server):
        context.check_hostname = False  # The peer handshake checks the node's name.
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(peers_path)
        _load_chain(context, identity_path, identity_path)
    return contexts


def _load_chain(context: ssl.SSLContext, chain_path: Path, key_path: Path) -> ssl.SSLContext:
    try:
        context.load_cert_chain(chain_path, key_path)
    except OSError as error:
        raise ConfigurationError(
            f"cannot load the TLS certificate {chain_path} with the key {key_path}: {error}"
        ) from error
    return context
