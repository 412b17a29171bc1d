"""Keeps the owner's encrypted hashes of excluded documents, and copies them within the group."""

import asyncio
import logging
from contextlib import suppress

from roundledger.concurrency import await_shielded
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.fingerprints import (
    FINGERPRINT_STRIPE,
    MAX_SEALED_BYTES,
    READ_FINGERPRINTS,
    STORE_FINGERPRINTS,
    FingerprintsRead,
    FingerprintsReply,
    ReadFingerprintsRequest,
    SealedFingerprints,
    StoreFingerprintsRequest,
)
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.groups import Move
from roundledger.protocol.replies import NotFoundError, UnavailableError, WrongNodeError
from roundledger.protocol.rpc import Endpoint, NodeRole, Service
from roundledger.protocol.signatures import Signed, verify_signature
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, convert_storage_errors
from roundledger.server.node import NodeContext
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.snapshot import read_snapshot, write_snapshot

DIRECTORY_NAME = "fingerprints-1"
COPY_INTERVAL_MS = 10_000
COPY_FINGERPRINTS = Endpoint(
    "copy_fingerprints",
    FingerprintsRead,
    FingerprintsReply,
    "List the stored records of encrypted hashes, or return one.",
    caller_role=NodeRole.AGGREGATOR,
)

logger = logging.getLogger(__name__)


class FingerprintStore:
    def __init__(
        self, context: NodeContext, settings: AggregatorSettings, ledger: LedgerView
    ) -> None:
        self._context = context
        self._peers = PeerGroup(context, ledger, FINGERPRINT_STRIPE, settings.peer_timeout_ms)
        # The move that was this node's when it last copied the records of a quorum.
        self._copied_move: Move | None = None
        self._ledger = ledger
        # Of the intact files. None until they have been read.
        self._digests: set[Digest] | None = None
        self._lock = asyncio.Lock()

    def bind_endpoints(self, service: Service) -> None:
        service.bind(
            STORE_FINGERPRINTS, self._handle_owner_store, max_request_bytes=MAX_SEALED_BYTES
        )
        service.bind(READ_FINGERPRINTS, self._handle_owner_read)
        service.bind(COPY_FINGERPRINTS, self._handle_read)

    async def run(self) -> None:
        """The owner reaches only a majority, and a replaced member starts without any record."""
        while True:
            if self._peers.is_member and self._ledger.state.exclusions:
                with suppress(UnavailableError):
                    await self.copy_records()
            await asyncio.sleep(COPY_INTERVAL_MS / 1000)

    async def copy_records(self) -> None:
        """Raise `UnavailableError` unless this disk then has every record that a quorum had."""
        peers, move = self._peers, self._peers.own_move
        peers.require_conclusive([name for name in peers.peer_names if await self._copy_from(name)])
        self._copied_move = move

    async def _copy_from(self, node_name: str) -> bool:
        async def read_peer(digest: Digest | None) -> FingerprintsReply:
            request = FingerprintsRead(digest=digest)
            return await self._peers.call(node_name, COPY_FINGERPRINTS, request)

        try:
            for digest in (await read_peer(None)).digests:
                if digest not in await self._load_digests():
                    with suppress(NotFoundError):
                        if sealed := (await read_peer(digest)).sealed:
                            await self._store_record(sealed)
        except RECOVERABLE_ERRORS as error:
            logger.debug("cannot copy the fingerprints of %s: %s", node_name, error)
            return False
        return True

    async def _handle_owner_store(self, request: StoreFingerprintsRequest) -> Empty:
        """The target of a later move then finds the record on a quorum."""
        await self._store_record(request.sealed)
        await self._require_membership()
        return Empty()

    async def _store_record(self, sealed: Signed[SealedFingerprints]) -> None:
        digest = self._verify_record(sealed)
        digests = await self._load_digests()
        if digest not in digests:
            # A cancelled request must not release the lock while its thread still writes.
            await await_shielded(self._write_record(digest, sealed))
            digests.add(digest)

    async def _handle_owner_read(self, request: ReadFingerprintsRequest) -> FingerprintsReply:
        run = self._context.run
        read = verify_signature(run.run_id, request.read, run.manifest.owner_key)
        await self._require_membership()
        if self._peers.own_move not in (None, self._copied_move):
            await self.copy_records()
        return await self._handle_read(read)

    async def _require_membership(self) -> None:
        await self._ledger.synchronize()
        if not self._peers.is_member:
            raise WrongNodeError(f"{self._peers.own_name} is no member of stripe 0's group")

    async def _handle_read(self, read: FingerprintsRead) -> FingerprintsReply:
        digests = await self._load_digests()
        if read.digest is None:
            return FingerprintsReply(digests=tuple(sorted(digests)))
        with convert_storage_errors():
            sealed = await asyncio.to_thread(self._read_record, read.digest.hex())
        if sealed is None:
            digests.discard(read.digest)
            raise NotFoundError(f"this aggregator has no record {read.digest.hex()}")
        return FingerprintsReply(sealed=sealed)

    async def _load_digests(self) -> set[Digest]:
        def read_digests() -> set[Digest]:
            records = map(self._read_record, self._context.disk.list_files(DIRECTORY_NAME))
            return {record.body.digest for record in records if record}

        async with self._lock:
            if self._digests is None:
                with convert_storage_errors():
                    self._digests = await asyncio.to_thread(read_digests)
            return self._digests

    async def _write_record(self, digest: Digest, sealed: Signed[SealedFingerprints]) -> None:
        name = f"{DIRECTORY_NAME}/{digest.hex()}"
        async with self._lock:
            with convert_storage_errors():
                await asyncio.to_thread(write_snapshot, self._context.disk, name, encode(sealed))

    def _read_record(self, file_name: str) -> Signed[SealedFingerprints] | None:
        """Return None if the file is missing or damaged, so that it is copied again."""
        with suppress(DamagedRecordError, VerificationError):
            data = read_snapshot(self._context.disk, f"{DIRECTORY_NAME}/{file_name}")
            sealed = decode(data, Signed[SealedFingerprints])
            if self._verify_record(sealed).hex() == file_name:
                return sealed
        return None

    def _verify_record(self, sealed: Signed[SealedFingerprints]) -> Digest:
        run = self._context.run
        return verify_signature(run.run_id, sealed, run.manifest.owner_key).digest
