"""Keeps the certificate that clients see equal to its files, and warns before it expires."""

import asyncio
import logging
import ssl
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NoReturn

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from roundledger.concurrency import wait_for_event
from roundledger.network.certificates import identify_server_certificate
from roundledger.network.tls import create_server_context
from roundledger.protocol.errors import ConfigurationError
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.local_files import MAX_RECORD_FILE_BYTES, read_file

EXPIRY_WARNING = timedelta(days=14)

logger = logging.getLogger(__name__)


def _has_other_generation(*certificates: x509.Certificate) -> bool:
    names = (identify_server_certificate(item.public_bytes(Encoding.DER)) for item in certificates)
    return len({name.generation for name in names if name.authority_name}) > 1


class ServerCertificate:
    _leaf: x509.Certificate

    def __init__(self, chain_path: Path, key_path: Path) -> None:
        self.chain_path, self.key_path = self._paths = chain_path, key_path
        self._contents: list[bytes] = []
        self._load_if_changed()

    def encode_leaf(self) -> bytes:
        return self._leaf.public_bytes(Encoding.DER)

    async def watch_files(
        self,
        reload_requested: asyncio.Event,
        interval_ms: int,
        problems: ProblemRegistry,
        use_context: Callable[[ssl.SSLContext], None],
    ) -> NoReturn:
        """Files that do not load, as between the two writes of a renewal, change nothing."""
        while True:
            self._report_expiry(problems)
            await wait_for_event(reload_requested, interval_ms)
            reload_requested.clear()
            try:
                if await asyncio.to_thread(self._load_if_changed):
                    use_context(self.context)
                    logger.info("loaded the renewed certificate %s", self._paths[0])
                problems.clear_problem("certificate_invalid")
            except ConfigurationError:
                message = "certificate_file and key_file do not load; it serves the earlier pair"
                problems.report_problem("certificate_invalid", message)

    def _load_if_changed(self) -> bool:
        contents = [read_file(path, MAX_RECORD_FILE_BYTES) for path in self._paths]
        if contents == self._contents:
            return False
        context = create_server_context(*self._paths)
        try:
            leaf = x509.load_pem_x509_certificate(contents[0])
        except ValueError as error:
            raise ConfigurationError(f"{self._paths[0]} holds no certificate: {error}") from error
        # Clients would refuse the machines on which a rotation is not deployed yet.
        if self._contents and _has_other_generation(leaf, self._leaf):
            return False
        self.context, self._contents, self._leaf = context, contents, leaf
        return True

    def _report_expiry(self, problems: ProblemRegistry) -> None:
        expiry = self._leaf.not_valid_after_utc
        remaining = expiry - datetime.now(UTC)
        if remaining < EXPIRY_WARNING:
            message = f"its TLS certificate is valid until {expiry:%Y-%m-%d %H:%M} UTC; renew it"
            has_expired = remaining < timedelta()
            problems.report_problem("certificate_expiry", message, is_disabling=has_expired)
        else:
            problems.clear_problem("certificate_expiry")
