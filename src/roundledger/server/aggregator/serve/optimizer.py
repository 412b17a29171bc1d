"""Serves the optimizer states that pass between runs: the inherited one and final ones."""

import asyncio
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from roundledger.protocol.api.stripes import ByteRange, ObjectRead
from roundledger.protocol.digests import hash_object
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.server.aggregator.member import GroupMember
from roundledger.server.aggregator.serve.downloads import resolve_range, select_state_range
from roundledger.server.aggregator.store.initial_state import InitialStateFiles
from roundledger.server.aggregator.store.snapshot_files import SnapshotFile
from roundledger.server.fair_queues import FairSemaphore
from roundledger.storage.disk import StorageError


def _read_range(path: Path, request: ObjectRead) -> ByteRange:
    start, stop = resolve_range(request, total_bytes := path.stat().st_size)
    with path.open("rb") as file:
        file.seek(start)
        return ByteRange(memoryview(file.read(stop - start)), total_bytes)


def _read_optimizer(file: SnapshotFile, start: int, stop: int) -> bytes:
    with closing(file.open_parts()) as parts:
        return parts.read_range(1, start, stop)


class OptimizerHandler:
    def __init__(self, get_member: Callable[[int], GroupMember], files: InitialStateFiles) -> None:
        self._get_member = get_member
        self._files = files
        self._read_lock = FairSemaphore()

    async def get_optimizer(self, request: ObjectRead) -> ByteRange:
        member = self._get_member(index := request.stripe_index)
        await member.store.ledger.synchronize()
        state = member.store.ledger.state
        initial, final = (
            state.manifest.initial_checkpoint,
            state.build_checkpoint(state.final_commit),
        )
        if state.manifest.initial_step_count and request.digest == initial.stripe_optimizers[index]:
            return await self._read_initial(self._files.list_files(index)[-1].path, request)
        for held in member.states.list_cached():
            is_final = held.round_number <= state.final_round
            if is_final and held.state.optimizer_digest == request.digest:
                return select_state_range(member.stripe, request, held.state.to_buffers()[1])
        if reply := await self._read_snapshot(member, request):
            return reply
        # The newest state is always derived, and an earlier one only for a rollback.
        if state.head_round > state.final_round or request.digest != final.stripe_optimizers[index]:
            raise NotFoundError("that optimizer state is neither inherited nor final and stored")
        raise UnavailableError(f"round {state.final_round} of stripe {index} is being rebuilt")

    async def _read_snapshot(self, member: GroupMember, request: ObjectRead) -> ByteRange | None:
        """A large stripe has only its head in memory, and one final round on the disk."""
        stripe, states, number = member.stripe, member.states, request.round_number
        keys = [key for key in states.list_snapshots() if key.round_number == number]
        if not keys or number > member.store.ledger.state.final_round:
            return None
        if (await member.store.load_commit(number)).result.optimizer != request.digest:
            return None
        start, stop = resolve_range(
            request, total_bytes := stripe.state_bytes - stripe.weights_bytes
        )
        with suppress(StorageError):  # A later snapshot may have replaced it.
            async with self._read_lock:
                data = await asyncio.to_thread(
                    _read_optimizer, states.get_file(keys[0]), start, stop
                )
                # Only the client can verify a part, and the scrubber finds such damage.
                is_part = len(data) < total_bytes
                if is_part or await asyncio.to_thread(hash_object, data) == request.digest:
                    return ByteRange(memoryview(data), total_bytes)
                await states.check_snapshot(keys[0])
                raise UnavailableError("this aggregator's copy is damaged, and awaits repair")
        return None

    async def _read_initial(self, path: Path, request: ObjectRead) -> ByteRange:
        """Clients verify the digest, and the scrubber finds damage that they meet."""
        if path not in self._files.damaged_paths:
            with suppress(OSError):
                async with self._read_lock:
                    return await asyncio.to_thread(_read_range, path, request)
        raise UnavailableError("this aggregator's copy is missing or damaged, and awaits repair")
