"""Serves a snapshot from its file, so that a member's copy of it costs no state's memory."""

import asyncio
from typing import NamedTuple

from roundledger.protocol.api.stripes import ByteRange, ObjectRead
from roundledger.protocol.digests import Digest
from roundledger.protocol.replies import NotFoundError
from roundledger.server.aggregator.serve.downloads import resolve_range
from roundledger.server.aggregator.store.snapshot_files import SnapshotFile, SnapshotParts
from roundledger.server.aggregator.store.space import SpaceUse
from roundledger.server.aggregator.store.states import HeldState, SnapshotKey, StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import MAX_TRANSFER_BYTES
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.framing import compute_checksum
from roundledger.storage.snapshot import TEMPORARY_SUFFIX

# A state that a member is copying stays available for this long after each of its requests.
PIN_TIMEOUT_MS = 120_000
MAX_PINNED_STATES = 2


class _Pin(NamedTuple):
    parts: SnapshotParts
    timer: asyncio.TimerHandle


class SnapshotPins:
    """An open file outlasts the deletion of its snapshot."""

    def __init__(self, store: StripeStore, states: StateStore) -> None:
        self._store = store
        self._states = states
        stripe = store.stripe
        self._part_sizes = stripe.weights_bytes, stripe.state_bytes - stripe.weights_bytes
        # By the digests of the weights and of the optimizer state.
        self._pins: dict[tuple[Digest, ...], _Pin] = {}

    async def pin_snapshot(self, key: SnapshotKey) -> tuple[bytes, ...]:
        """Return the checksums of its two parts."""
        digests = (await self._store.load_commit(key.round_number)).state_digests
        await self._states.check_snapshot(key)
        parts = await asyncio.to_thread(self._states.get_file(key).open_parts)
        self._add_pin(digests, parts)

        def compute_part_checksum(index: int) -> bytes:
            size = self._part_sizes[index]
            return compute_checksum(
                parts.read_range(index, start, min(size, start + MAX_TRANSFER_BYTES))
                for start in range(0, size, MAX_TRANSFER_BYTES)
            )

        return await asyncio.to_thread(lambda: tuple(map(compute_part_checksum, (0, 1))))

    async def pin_state(self, held: HeldState) -> None:
        """Serve `held` from its snapshot, or else from a deleted file. Raise `StorageError`."""
        store, key = self._store, SnapshotKey(held.round_number, held.commit.seal_index)
        name = f"{store.stripe.directory}/snapshots/outgoing{TEMPORARY_SUFFIX}"

        def write_file() -> SnapshotParts:
            file = SnapshotFile(store.disk, name, store.stripe)
            file.write_state(held.commit, held.state.to_buffers())
            try:
                return file.open_parts()
            finally:
                store.disk.delete_file(name)

        if key in self._states.list_snapshots():
            parts = await asyncio.to_thread(self._states.get_file(key).open_parts)
        else:
            store.space.allocate_bytes(store.stripe.state_bytes, SpaceUse.OPTIONAL)
            parts = await asyncio.to_thread(write_file)
        self._add_pin(held.commit.state_digests, parts)

    async def read_range(self, request: ObjectRead) -> ByteRange | None:
        """Return None unless a pinned snapshot has the object. The receiver verifies it."""
        if not (digests := next((item for item in self._pins if request.digest in item), None)):
            return None
        parts, timer = self._pins[digests]
        timer.cancel()
        self._start_timer(digests, parts)
        index = digests.index(request.digest)
        start, stop = resolve_range(request, size := self._part_sizes[index])
        try:
            data = await asyncio.to_thread(parts.read_range, index, start, stop)
        except DamagedRecordError as error:
            raise NotFoundError(f"object {request.digest.hex()} is damaged") from error
        if index == 1 and stop == size:
            self._unpin_snapshot(digests)
        return ByteRange(memoryview(data), size, True)

    def _add_pin(self, digests: tuple[Digest, ...], parts: SnapshotParts) -> None:
        self._unpin_snapshot(digests)
        if len(self._pins) == MAX_PINNED_STATES:
            self._unpin_snapshot(next(iter(self._pins)))
        self._start_timer(digests, parts)

    def _start_timer(self, digests: tuple[Digest, ...], parts: SnapshotParts) -> None:
        loop = asyncio.get_running_loop()
        timer = loop.call_later(PIN_TIMEOUT_MS / 1000, self._unpin_snapshot, digests)
        self._pins[digests] = _Pin(parts, timer)

    def _unpin_snapshot(self, digests: tuple[Digest, ...]) -> None:
        if pin := self._pins.pop(digests, None):
            pin.timer.cancel()
            pin.parts.close()
