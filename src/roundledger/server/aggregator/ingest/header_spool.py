"""Keeps the headers that arrive before a restarted aggregator has reached the ledger.

A node that is cut off can stay in that state for long. It verifies headers against the keys that
its previous process stored, and hands them to the detector once it has caught up.
"""

import asyncio
from contextlib import suppress

from roundledger.ledger.takedowns import has_current_exclusions
from roundledger.protocol.contributions import Header, SignedHeader
from roundledger.protocol.encoding import Record, encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    ParticipantField,
    ParticipantIndex,
)
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.signatures import PublicKey, verify_signature
from roundledger.server.aggregator.ingest.equivocation import (
    MAX_HEADERS_PER_EXECUTOR,
    EquivocationDetector,
)
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.store.header_log import HeaderLog, KeptHeader
from roundledger.server.aggregator.store.records import decode_stored
from roundledger.server.aggregator.tasks import ChangeSignal
from roundledger.storage.disk import DamagedRecordError, Disk
from roundledger.storage.snapshot import read_snapshot, write_snapshot

KEYS_FILE_NAME = "participant-keys"
SPOOL_FILE_NAME = "spool.segment"
# A burst of enrollments shares one write.
MIN_KEYS_INTERVAL_MS = 1_000


class _StoredKeys(Record, frozen=True):
    # (participant index, key)
    keys: tuple[tuple[ParticipantField, PublicKey], ...]


class HeaderSpool:
    def __init__(self, disk: Disk, ledger: LedgerView, detector: EquivocationDetector) -> None:
        self.log = HeaderLog(disk, SPOOL_FILE_NAME, self._list_kept_headers)
        self._disk = disk
        self._ledger = ledger
        self._detector = detector
        # Both by participant index.
        self._keys: dict[ParticipantIndex, PublicKey] = {}
        self._headers: dict[int, dict[Header, SignedHeader]] = {}
        self._is_recovered = False

    async def recover(self) -> None:
        """Load the stored keys and headers, once. It needs no ledger."""
        if self._is_recovered:
            return
        for kept in await self.log.recover():
            header = kept.header.body
            self._headers.setdefault(header.executor_index, {})[header] = kept.header
        with suppress(DamagedRecordError):
            payload = await asyncio.to_thread(read_snapshot, self._disk, KEYS_FILE_NAME)
            self._keys = dict(decode_stored(payload, _StoredKeys).keys)
        self._is_recovered = True

    async def keep_header(self, signed: SignedHeader) -> None:
        """Make `signed` durable, if a known key signed it and is within its limit."""
        header = signed.body
        if header.executor_index not in self._keys:
            return
        kept = self._headers.setdefault(header.executor_index, {})
        with suppress(VerificationError, UnavailableError):
            if header not in kept and len(kept) < MAX_HEADERS_PER_EXECUTOR:
                verify_signature(
                    self._ledger.state.run_id, signed, self._keys[header.executor_index]
                )
                kept[header] = signed
                self.log.add_header(signed)
            await self.log.flush()

    async def run_after_catch_up(self, retry_interval_ms: int) -> None:
        changes = ChangeSignal()

        def notify_of_new_keys(*_: object) -> None:
            if len(self._ledger.state.participants) > len(self._keys):
                changes.notify()

        self._ledger.entry_listeners.append(notify_of_new_keys)
        self._ledger.reset_listeners.append(notify_of_new_keys)
        async with asyncio.TaskGroup() as tasks:
            for reconcile in (self._transfer_headers, self._store_keys):
                tasks.create_task(changes.run_reconciler(reconcile, retry_interval_ms))

    def _list_kept_headers(self) -> list[KeptHeader]:
        return [
            KeptHeader(item, False) for kept in self._headers.values() for item in kept.values()
        ]

    async def _transfer_headers(self) -> None:
        if headers := [kept.header for kept in self._list_kept_headers()]:
            state = self._ledger.state
            self._detector.add_headers(i for i in headers if has_current_exclusions(state, i))
            await self._detector.flush_headers()
            await self.log.flush()
            await asyncio.to_thread(self._disk.delete_file, SPOOL_FILE_NAME)
            self._headers = {}

    async def _store_keys(self) -> None:
        keys = {index: item.public_key for index, item in self._ledger.state.participants.items()}
        if len(keys) > len(self._keys):
            payload = encode(_StoredKeys(tuple(keys.items())))
            await asyncio.to_thread(write_snapshot, self._disk, KEYS_FILE_NAME, payload)
            self._keys = keys
            await asyncio.sleep(MIN_KEYS_INTERVAL_MS / 1000)
