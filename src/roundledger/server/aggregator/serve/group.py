"""Serves the other members of a group with what this one holds. It rebuilds nothing."""

import asyncio
from contextlib import suppress

from roundledger.protocol.api.stripes import ByteRange, ObjectRead
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.replies import NotFoundError
from roundledger.server.aggregator.endpoints import (
    BackupRead,
    FetchReply,
    FetchRequest,
    FinalStateReply,
    FinalStateRequest,
    IndexRequest,
    InventoryReply,
    ParityReply,
    ParityRequest,
)
from roundledger.server.aggregator.serve.downloads import (
    resolve_range,
    select_range,
    select_state_range,
)
from roundledger.server.aggregator.serve.snapshot_pins import (
    MAX_PINNED_STATES,
    PIN_TIMEOUT_MS,
    SnapshotPins,
)
from roundledger.server.aggregator.serve.weights import WeightsBuilder
from roundledger.server.aggregator.store.final_index import FinalIndex
from roundledger.server.aggregator.store.records import Label, parse_record
from roundledger.server.aggregator.store.round_inventory import read_inventory
from roundledger.server.aggregator.store.states import HeldState, StateStore
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.storage.disk import DamagedRecordError, StorageError
from roundledger.storage.framing import compute_checksum


class GroupHandler:
    def __init__(self, store: StripeStore, states: StateStore, weights: WeightsBuilder) -> None:
        self._states = states
        self._store = store
        self._weights = weights
        self._pins: dict[HeldState, asyncio.TimerHandle] = {}
        self._snapshot_pins = SnapshotPins(store, states)
        states.release_callbacks.append(self._move_pins_to_disk)

    async def get_updates(self, request: FetchRequest) -> FetchReply:
        store, number, digests = self._store, request.round_number, request.update_digests
        held = [digest for digest in digests if store.rounds.holds(number, digest)]
        found: dict[Digest, tuple[Label, memoryview]] = dict(
            zip(held, await store.rounds.read_labelled(number, held), strict=True)
        )
        if len(held) < len(digests) and await store.history.find_index(number):
            with suppress(DamagedRecordError):
                struck = await store.history.read_struck(number)
                found |= {digest: parse_record(record) for digest, record in struck.items()}
        items = list(map(found.get, digests))
        return FetchReply(
            tuple(item[0].siblings if item else None for item in items),
            tuple(item[1] if item else None for item in items),
        )

    async def get_object(self, request: ObjectRead) -> ByteRange:
        if reply := await self._snapshot_pins.read_range(request):
            return reply
        digest = request.digest
        for held in (*self._pins, *self._weights.list_states()):
            if digest in (digests := held.commit.state_digests):
                data = held.state.to_buffers()[digests.index(digest)]
                reply = select_state_range(self._store.stripe, request, data)
                self._unpin_state(held)
                is_last_range = request.offset + len(reply.data) == reply.total_bytes
                if not (is_last_range and digest == held.commit.result.optimizer):
                    self._pin_state(held)
                return reply
        try:
            return select_range(request, await self._store.load_delta(request.round_number, digest))
        except DamagedRecordError as error:
            raise NotFoundError(f"object {digest.hex()} is not held") from error

    async def get_index(self, request: IndexRequest) -> FinalIndex:
        if index := await self._store.history.find_index(request.round_number):
            return index
        raise NotFoundError(f"round {request.round_number} has no result file")

    async def get_inventory(self, request: IndexRequest) -> InventoryReply:
        store, number = self._store, request.round_number
        # The lock keeps a repair from moving the parts between files meanwhile.
        async with store.history.lock_round(number):
            if not store.catalog.is_incomplete(number):
                return InventoryReply(None)
            commit = store.stripe.extract_commit(await store.ledger.fetch_commit(number))
            return InventoryReply(await read_inventory(store, commit))

    async def get_parity(self, request: ParityRequest) -> ParityReply:
        history, number, index = self._store.history, request.round_number, request.update_index
        read = (
            history.find_parity(number)
            if index is None
            else history.find_kept_update(number, index)
        )
        if data := await read:
            return ParityReply(memoryview(data))
        raise NotFoundError(f"round {number} has no such file")

    async def get_backup(self, request: BackupRead) -> ByteRange:
        index = await self._store.history.find_index(request.round_number)
        if index and index.commit.result.aggregate == request.digest:
            with suppress(DamagedRecordError):
                start, stop = resolve_range(request, MAX_INTEGER)
                return await self._store.backups.read_range(index.commit, start, stop)
        raise NotFoundError(f"round {request.round_number} has no intact backup")

    async def pin_final_state(self, request: FinalStateRequest) -> FinalStateReply:
        states, final_round = self._states, self._store.ledger.state.final_round
        snapshot_round = states.get_final_snapshot_round()
        numbers = range(max(request.min_round, snapshot_round + 1), final_round + 1)
        if cached := [held for held in states.list_cached() if held.round_number in numbers]:
            number, state = cached[-1].round_number, cached[-1].state
            self._unpin_state(cached[-1])
            self._pin_state(cached[-1])
            checksums = await asyncio.to_thread(
                lambda: tuple(compute_checksum([part]) for part in state.to_buffers())
            )
            return FinalStateReply(RoundNumber(number), checksums)
        for key in states.list_snapshots():
            if request.min_round <= key.round_number == snapshot_round:
                with suppress(DamagedRecordError):
                    checksums = await self._snapshot_pins.pin_snapshot(key)
                    return FinalStateReply(RoundNumber(snapshot_round), checksums)
        raise NotFoundError(f"no state of a final round from {request.min_round} on is stored")

    async def _move_pins_to_disk(self) -> None:
        """A state that does not fit on the disk stays pinned, so that its copy still ends."""
        for held in list(self._pins):
            with suppress(StorageError):
                if not self._store.ledger.is_abandoned(held.commit):
                    await self._snapshot_pins.pin_state(held)
                self._unpin_state(held)

    def _pin_state(self, held: HeldState) -> None:
        if len(self._pins) == MAX_PINNED_STATES:
            self._unpin_state(next(iter(self._pins)))
        loop = asyncio.get_running_loop()
        self._pins[held] = loop.call_later(PIN_TIMEOUT_MS / 1000, self._unpin_state, held)

    def _unpin_state(self, held: HeldState) -> None:
        if timer := self._pins.pop(held, None):
            timer.cancel()
