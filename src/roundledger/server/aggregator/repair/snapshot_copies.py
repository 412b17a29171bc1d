"""Copies a member's state of a final round straight into a snapshot file, range by range."""

import asyncio
from contextlib import closing, suppress
from functools import partial

from roundledger.protocol.encoding import encode
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.derive.state_transfer import LOADED_BYTES_PER_MS
from roundledger.server.aggregator.endpoints import FETCH_OBJECT, PIN_FINAL_STATE, FinalStateRequest
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.store.snapshot_files import SnapshotFile
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.stripe import StripeCommit
from roundledger.storage.disk import DamagedRecordError, StorageError
from roundledger.storage.framing import frame_header, frame_record
from roundledger.storage.snapshot import TEMPORARY_SUFFIX


class SnapshotCopier:
    def __init__(self, store: StripeStore, states: StateStore, peers: PeerGroup) -> None:
        self._store = store
        self._states = states
        self._peers = peers
        name = f"{store.stripe.directory}/snapshots/incoming{TEMPORARY_SUFFIX}"
        self._incoming = SnapshotFile(store.disk, name, store.stripe)

    async def copy_snapshot(self, min_round: int) -> None:
        """Raise `NotFoundError` if every peer's state of a final round precedes `min_round`."""
        store, peers = self._store, self._peers
        request = FinalStateRequest(store.stripe.index, RoundNumber(min_round))
        work_ms = store.stripe.state_bytes // LOADED_BYTES_PER_MS

        async def copy_from_member(name: str) -> None:
            reply = await peers.call(name, PIN_FINAL_STATE, request, work_ms=work_ms)
            if not min_round <= (number := reply.round_number) <= store.ledger.state.final_round:
                raise UnavailableError(f"round {number} precedes {min_round=} or is not final here")
            commit = await store.load_commit(number)
            try:
                await self._download_file(name, commit, reply.checksums)
                await asyncio.to_thread(self._incoming.verify_state)
            # Other copies have displaced the pinned state, or the bytes are wrong.
            except (NotFoundError, DamagedRecordError) as error:
                raise UnavailableError(str(error)) from error
            await self._states.adopt_snapshot(commit, self._incoming.name)

        try:
            await peers.try_members(peers.rotate_peers(store.stripe.index + 1), copy_from_member)
        except Exception:
            with suppress(StorageError):
                await asyncio.to_thread(store.disk.delete_file, self._incoming.name)
            raise

    async def _download_file(
        self, name: str, commit: StripeCommit, checksums: tuple[bytes, ...]
    ) -> None:
        """A record's checksum precedes its payload, so the sender supplies it."""
        disk, stripe = self._store.disk, self._store.stripe
        sizes = stripe.weights_bytes, stripe.state_bytes - stripe.weights_bytes
        if len(checksums) != len(sizes):
            raise UnavailableError(f"{name} sent {len(checksums)} checksums, expected 2")
        await asyncio.to_thread(disk.delete_file, self._incoming.name)
        file = await asyncio.to_thread(
            disk.open_file, self._incoming.name, create=True, is_cached=False
        )

        async def append_range(stop: int, data: memoryview) -> None:
            if file.get_size() + len(data) > stop:
                raise UnavailableError(f"{name} sent more bytes than the state has")
            await asyncio.to_thread(file.append, [data])

        with closing(file):
            await asyncio.to_thread(file.append, frame_record(encode(commit), 0, True))
            for digest, size, checksum in zip(commit.state_digests, sizes, checksums, strict=True):
                header = frame_header(size, file.get_size(), False, checksum)
                await asyncio.to_thread(file.append, [header])
                stop = file.get_size() + size
                await self._peers.stream_ranges(
                    FETCH_OBJECT, commit.round_number, digest, name, partial(append_range, stop)
                )
            await asyncio.to_thread(file.sync)
