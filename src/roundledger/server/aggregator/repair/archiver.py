"""Moves the updates of final rounds to the archive, with a copy of their result files.

Every member compares the archive's bytes with its own before it deletes them. One member, chosen
by round number, uploads; the others do so only if an object stays missing or wrong.

A delta is copied at its commit. Audits need it even if a rollback abandons it, and no re-execution
reproduces the delta of a round with a false update.
"""

import asyncio

from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.repair.final_rounds import HistoryKeeper
from roundledger.server.aggregator.store.archive import (
    ARCHIVE_BLOCK_BYTES,
    Archive,
    format_block_name,
    format_delta_name,
)
from roundledger.server.aggregator.store.history_store import (
    FinalIndex,
    Location,
    build_result_objects,
)
from roundledger.server.aggregator.store.states import StateStore
from roundledger.server.aggregator.stripe import Stripe

# A member waits this long, times its rank, without progress before it uploads a round itself.
TAKEOVER_DELAY_MS = 15_000
POLL_INTERVAL_MS = 1_000


class Archiver:
    def __init__(
        self, stripe: Stripe, states: StateStore, keeper: HistoryKeeper, archive: Archive
    ) -> None:
        self._stripe = stripe
        self._states = states
        self._unarchived_rounds = keeper.unarchived_rounds
        self._archive = archive
        # By round number: the digests of the verified objects, and when the last was verified.
        self._block_digests: dict[int, list[Digest]] = {}
        self._progress_times: dict[int, float] = {}
        # The round number and digest of each non-final delta that the archive has.
        self._copied_deltas: set[tuple[int, Digest]] = set()

    async def reconcile_deltas(self) -> None:
        stripe = self._stripe
        held_deltas = [
            (number, digest)
            for number, round_ in stripe.ledger.state.rounds.items()
            for commit in (round_.commit, *stripe.ledger.list_abandoned_commits(number))
            if commit and stripe.rounds.holds(number, digest := commit.results[stripe.index].delta)
        ]
        self._copied_deltas.intersection_update(held_deltas)
        for number, digest in held_deltas:
            if (number, digest) not in self._copied_deltas:
                await stripe.wait_for_distribution()
                delta = bytes(await stripe.read_delta(number, digest))
                await self._copy_object(number, format_delta_name(digest), delta)
                self._copied_deltas.add((number, digest))

    async def reconcile(self) -> None:
        while round_numbers := self._list_due_rounds():
            for round_number in round_numbers:
                await self._archive_round(round_number)
            if not self._unarchived_rounds.isdisjoint(round_numbers):
                await asyncio.sleep(POLL_INTERVAL_MS / 1000)

    def _list_due_rounds(self) -> list[int]:
        """A restart replays the rounds after the newest snapshot, so those stay on the disk."""
        last_round = self._states.get_snapshot_round()
        complete_rounds = self._unarchived_rounds - self._stripe.incomplete_rounds
        return sorted(number for number in complete_rounds if number <= last_round)

    async def _archive_round(self, round_number: int) -> None:
        history = self._stripe.history
        index = await history.read_index(round_number)
        if index.location is not Location.ARCHIVED:
            if not await self._copy_blocks(index):
                return
            digests = tuple(self._block_digests[round_number])
            index = FinalIndex(index.commit, Location.ARCHIVED, block_digests=digests)
            await self._copy_result(index)
            del self._progress_times[round_number], self._block_digests[round_number]
        async with history.write_lock:
            await history.write_result(index, await history.read_deltas(round_number))
            await history.delete_other_copies(index)
            self._unarchived_rounds.discard(round_number)

    async def _copy_blocks(self, index: FinalIndex) -> bool:
        """Return whether the archive has every block, or False to wait for another member."""
        stripe, round_number = self._stripe, index.commit.round_number
        loop = asyncio.get_running_loop()
        rank = stripe.peers.rotate_members(round_number).index(stripe.peers.own_name)
        stalled_seconds = loop.time() - self._progress_times.setdefault(round_number, loop.time())
        is_uploader = rank == 0 or stalled_seconds >= rank * TAKEOVER_DELAY_MS / 1000
        digests = self._block_digests.setdefault(round_number, [])
        total_bytes = index.commit.update_count * stripe.payload_bytes
        for start in range(len(digests) * ARCHIVE_BLOCK_BYTES, total_bytes, ARCHIVE_BLOCK_BYTES):
            key = stripe.history.format_archive_key(round_number, format_block_name(len(digests)))
            await stripe.wait_for_distribution()
            archived = await self._archive.read_object(key, ARCHIVE_BLOCK_BYTES)
            if archived is None and not is_uploader:
                return False
            block = await stripe.history.read_updates(index, start, start + ARCHIVE_BLOCK_BYTES)
            if archived != block:
                if not is_uploader:
                    return False
                await self._upload_block(index, key, block, is_replacement=archived is not None)
            digests.append(await asyncio.to_thread(hash_object, block))
            self._progress_times[round_number] = loop.time()
        return True

    async def _upload_block(
        self, index: FinalIndex, key: str, block: bytes, *, is_replacement: bool
    ) -> None:
        stripe, commit = self._stripe, index.commit
        if is_replacement:
            # The other members may have deleted their copies, so this one must be proved right.
            stripe_sum = await stripe.sum_round(commit)
            if await asyncio.to_thread(stripe_sum.compute_digest) != commit.result.aggregate:
                stripe.record_damage(commit.round_number)
                raise UnavailableError(f"the local copy of {key} differs from its commit")
        await self._write_verified(key, block)

    async def _copy_result(self, index: FinalIndex) -> None:
        """Any member uploads these few objects, from which a whole group can be restored."""
        history, round_number = self._stripe.history, index.commit.round_number
        objects = build_result_objects(index, await history.read_deltas(round_number))
        for name, data in objects.items():
            await self._copy_object(round_number, name, data)

    async def _copy_object(self, round_number: int, name: str, data: bytes) -> None:
        key = self._stripe.history.format_archive_key(round_number, name)
        if await self._archive.read_object(key, len(data)) != data:
            await self._write_verified(key, data)

    async def _write_verified(self, key: str, data: bytes) -> None:
        await self._archive.write_object(key, data)
        if await self._archive.read_object(key, len(data)) != data:
            raise UnavailableError(f"archive object {key} differs from what was just written")
