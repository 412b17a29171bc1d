"""The archive's objects from which a run continues after the loss of every server.

These are the ledger's entries, the certificates of final rounds and each stripe's recent states.
Aggregators only add them, so nodes that return from an old backup replace no later history.
See journal/recovery-from-the-archive.md.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from functools import partial
from heapq import merge
from itertools import starmap
from random import Random
from typing import NamedTuple

from roundledger.protocol.certificates import Certificate, Finalization
from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.digests import Digest, create_hasher, hash_object
from roundledger.protocol.encoding import MEBIBYTE, Positive, Record
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.schedule import Schedule
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.store.archive import (
    MAX_CONCURRENT_OBJECTS,
    Archive,
    ArchiveClient,
    OfflineContext,
    decode_checked,
    encode_checked,
    map_objects,
)
from roundledger.server.aggregator.store.archived_rounds import (
    ARCHIVE_BLOCK_BYTES,
    MAX_INDEX_BYTES,
    ArchivedRounds,
)
from roundledger.server.aggregator.store.final_index import ARCHIVED_LOCATIONS, FinalIndex
from roundledger.server.aggregator.store.states import HeldState
from roundledger.server.aggregator.stripe import Stripe, StripeCommit
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.disk import DamagedRecordError
from roundledger.training.aggregation import (
    StripeState,
    advance_stripe,
)

# Both are part of the stored format. No segment crosses the end of a span of this many entries, so
# each span starts with a segment of a known name.
SPAN_ENTRY_COUNT = 4096
# The archive gets one state of each stripe in each window of this many rounds.
WINDOW_ROUND_COUNT = 32
MAX_SEGMENT_BYTES = 256 * MEBIBYTE
_STATE_RECORD_NAME = "commit"

# Returns the amended schedules that apply to a round.
_ScheduleSource = Callable[[int], Sequence[Schedule]]
# Takes a stripe index. Returns an earlier round and its state, from outside the archive.
_BaseSource = Callable[[int], tuple[int, StripeState] | None]
# Takes 0 for a state's weights or 1 for its optimizer state, a start and a stop. It may block.
PartReader = Callable[[int, int, int], bytes]


class RoundCheckpoint(NamedTuple):
    round_number: RoundNumber
    checkpoint: Checkpoint


class LedgerSegment(Record, frozen=True):
    first_index: Positive
    # Each is an encoded `Entry`.
    entries: tuple[bytes, ...]

    @property
    def last_index(self) -> int:
        return self.first_index + len(self.entries) - 1


class StateRecord(Record, frozen=True):
    commit: StripeCommit
    # Of the blocks of the weights, and of those of the optimizer state.
    block_digests: tuple[tuple[Digest, ...], tuple[Digest, ...]]


def get_span_start(log_index: int) -> int:
    return max(0, log_index - 1) // SPAN_ENTRY_COUNT * SPAN_ENTRY_COUNT + 1


class RecoveryObjects:
    """Names, reads and writes those objects. An outage raises `UnavailableError`."""

    def __init__(self, client: ArchiveClient, run_id: Digest) -> None:
        self.client = client
        self.prefix = f"{run_id.hex()}/recovery/"
        self.certificates_prefix = f"{self.prefix}certificates/"
        self.segments_prefix = f"{self.prefix}ledger/"

    async def find_segment(self, first_index: int) -> LedgerSegment | None:
        key = self.format_segment_key(first_index)
        segment = decode_checked(
            await self.client.read_object(key, MAX_SEGMENT_BYTES), LedgerSegment
        )
        return segment if segment and segment.entries else None

    async def write_segment(self, segment: LedgerSegment) -> None:
        key = self.format_segment_key(segment.first_index)
        await self.client.write_object(key, encode_checked(segment))

    def format_certificate_key(self, round_number: int, link_index: int) -> str:
        """`link_index` is that of the latest entry that changed what certificates say."""
        return f"{self.certificates_prefix}{round_number:010}-{link_index:012}"

    async def find_certificate(self, key: str) -> Certificate | None:
        return decode_checked(await self.client.read_object(key, MAX_INDEX_BYTES), Certificate)

    def format_states_prefix(self, stripe_index: int) -> str:
        return f"{self.prefix}states-{stripe_index}/"

    async def find_state_record(self, stripe_index: int, window: int) -> StateRecord | None:
        key = self._format_state_key(stripe_index, window, _STATE_RECORD_NAME)
        return decode_checked(await self.client.read_object(key, MAX_INDEX_BYTES), StateRecord)

    async def has_state(self, stripe_index: int, window: int) -> bool:
        if (record := await self.find_state_record(stripe_index, window)) is None:
            return False
        for part_index, digests in enumerate(record.block_digests):
            keys = self._list_block_keys(stripe_index, window, part_index, len(digests))
            for key, digest in zip(keys, digests, strict=True):
                info = await self.client.inspect_object(key)
                if info is None or info.summary.digest != digest:
                    return False
        return True

    async def write_state(
        self,
        stripe: Stripe,
        window: int,
        commit: StripeCommit,
        read_part: PartReader,
        wait_for_turn: Callable[[], Awaitable[None]],
    ) -> None:
        """Raise `VerificationError`, and write no record, unless the state has those digests."""

        async def write_part(part_index: int, byte_count: int) -> tuple[Digest, ...]:
            hasher, digests = create_hasher("object"), list[Digest]()
            count, size = -(-byte_count // ARCHIVE_BLOCK_BYTES), ARCHIVE_BLOCK_BYTES
            keys = self._list_block_keys(stripe.index, window, part_index, count)

            def read_block(index: int) -> tuple[str, bytes]:
                data = read_part(part_index, index * size, min(byte_count, (index + 1) * size))
                hasher.update(data)
                return keys[index], data

            for start in range(0, count, MAX_CONCURRENT_OBJECTS):
                await wait_for_turn()
                indexes = range(count)[start : start + MAX_CONCURRENT_OBJECTS]
                blocks = await asyncio.to_thread(list, map(read_block, indexes))
                infos = await map_objects(lambda item: self.client.ensure_object(*item), blocks)
                digests += (info.summary.digest for info in infos)
                del blocks
            if hasher.digest() != commit.state_digests[part_index]:
                raise VerificationError(f"the snapshot of round {commit.round_number} is damaged")
            return tuple(digests)

        optimizer_bytes = stripe.state_bytes - stripe.weights_bytes
        digests = await write_part(0, stripe.weights_bytes), await write_part(1, optimizer_bytes)
        key = self._format_state_key(stripe.index, window, _STATE_RECORD_NAME)
        await self.client.write_object(key, encode_checked(StateRecord(commit, digests)))

    async def delete_state(self, stripe: Stripe, window: int) -> None:
        """The first block goes last, because it shows that something of the window is left."""
        sizes = stripe.weights_bytes, stripe.state_bytes - stripe.weights_bytes
        keys = [
            key
            for part_index, size in enumerate(sizes)
            for key in self._list_block_keys(
                stripe.index, window, part_index, -(-size // ARCHIVE_BLOCK_BYTES)
            )
        ]
        if await self.client.inspect_object(keys[0]):
            record_key = self._format_state_key(stripe.index, window, _STATE_RECORD_NAME)
            for part in [record_key], keys[1:], keys[:1]:
                await map_objects(self.client.delete_object, part)

    async def read_state(
        self, stripe_index: int, window: int, record: StateRecord
    ) -> HeldState | None:
        """Return None unless the blocks give the state that `record` names."""
        parts = []
        for part_index, digests in enumerate(record.block_digests):
            keys = self._list_block_keys(stripe_index, window, part_index, len(digests))
            read_block = partial(self.client.read_object, max_bytes=ARCHIVE_BLOCK_BYTES)
            parts.append(bytearray().join(filter(None, await map_objects(read_block, keys))))
        result = record.commit.result
        if tuple(map(hash_object, parts)) != (result.weights, result.optimizer):
            return None
        return HeldState(record.commit, StripeState.from_buffers(*parts))

    def format_segment_key(self, first_index: int) -> str:
        return f"{self.segments_prefix}{first_index:012}"

    def _format_state_key(self, stripe_index: int, window: int, name: str) -> str:
        return f"{self.format_states_prefix(stripe_index)}{window:010}/{name}"

    def _list_block_keys(
        self, stripe_index: int, window: int, part_index: int, block_count: int
    ) -> list[str]:
        part_name = ("weights", "optimizer")[part_index]
        names = (f"{part_name}-{index:06}" for index in range(block_count))
        return [self._format_state_key(stripe_index, window, name) for name in names]


class RecoveryArchive:
    """Reads a run's archive without any of its nodes. The caller verifies what is signed."""

    def __init__(self, archive: Archive, run: Run) -> None:
        self._client = ArchiveClient(OfflineContext(run, Random(0), ProblemRegistry()), archive)
        self._objects = RecoveryObjects(self._client, run.run_id)
        self._run = run

    async def list_certificates(
        self, max_count: int = 64, positions: Iterable[tuple[int, int]] = ()
    ) -> list[Certificate]:
        """Return the newest certificate of each of the latest rounds, the latest round first.

        `positions` are arguments of `format_certificate_key` to try besides the listed keys.
        """
        prefix = self._objects.certificates_prefix
        keys = merge(
            reversed(await self._client.list_keys(prefix)),
            starmap(self._objects.format_certificate_key, positions),
            reverse=True,
        )
        certificates: dict[str, Certificate] = {}
        for key in keys:
            if len(certificates) == max_count:
                break
            round_name = key.removeprefix(prefix).partition("-")[0]
            if round_name not in certificates and (
                certificate := await self._objects.find_certificate(key)
            ):
                certificates[round_name] = certificate
        return list(certificates.values())

    async def list_segment_indexes(self) -> set[int]:
        """Return the `first_index` of each segment that the store lists."""
        keys = await self._client.list_keys(self._objects.segments_prefix)
        names = (key.removeprefix(self._objects.segments_prefix) for key in keys)
        return {int(name) for name in names if name.isdecimal()}

    async def iterate_segments(
        self, first_index: int, listed_indexes: Iterable[int] = ()
    ) -> AsyncIterator[LedgerSegment]:
        """Yield consecutive segments. After a gap, continue at the next of `listed_indexes`."""
        next_index = first_index
        for start in first_index, *sorted(listed_indexes):
            if start >= next_index:
                while segment := await self._objects.find_segment(start):
                    yield segment
                    start = segment.last_index + 1
                next_index = start + 1

    async def iterate_entries(self, first_index: int) -> AsyncIterator[bytes]:
        """Yield the encoded entries from `first_index` to the first one that the archive lacks."""
        async for segment in self.iterate_segments(get_span_start(first_index)):
            for entry in segment.entries[max(0, first_index - segment.first_index) :]:
                yield entry

    async def rebuild_stripe(
        self,
        target: RoundCheckpoint | Finalization,
        stripe_index: int,
        find_base: _BaseSource = lambda _: None,
        list_schedules: _ScheduleSource = lambda _: (),
    ) -> StripeState:
        """Return a stripe of that checkpoint, or raise `NotFoundError`."""
        stripe = Stripe(self._run.manifest, AggregatorSettings(), stripe_index, 1)
        rounds = ArchivedRounds(self._client, self._run.run_id, stripe)
        number = target.round_number
        # The names of the windows follow from the round, so no listing can hide one.
        for window in range(number // WINDOW_ROUND_COUNT + 1, -1, -1):
            record = await self._objects.find_state_record(stripe_index, window)
            if record is None or record.commit.round_number > number:
                continue
            indexes = await _list_indexes(rounds, record.commit.round_number, number)
            if held := await self._objects.read_state(stripe_index, window, record):
                state = await _advance_state(stripe, rounds, held.state, indexes, list_schedules)
                if _is_certified(state, target.checkpoint, stripe_index):
                    return state
        if base := await asyncio.to_thread(find_base, stripe_index):
            indexes = await _list_indexes(rounds, base[0], number)
            state = await _advance_state(stripe, rounds, base[1], indexes, list_schedules)
            if _is_certified(state, target.checkpoint, stripe_index):
                return state
        raise NotFoundError(f"no archived state of {stripe.directory} leads to round {number}")


def _is_certified(state: StripeState, checkpoint: Checkpoint, stripe_index: int) -> bool:
    digests = checkpoint.stripe_weights[stripe_index], checkpoint.stripe_optimizers[stripe_index]
    return (state.weights_digest, state.optimizer_digest) == digests


async def _list_indexes(
    rounds: ArchivedRounds, base_round: int, last_round: int
) -> list[FinalIndex]:
    """The latest round comes first, because it is the most likely to be missing."""
    indexes = []
    for number in range(last_round, base_round, -1):
        index = await rounds.find_any_index(number)
        if index is None or index.location not in ARCHIVED_LOCATIONS:
            raise NotFoundError(f"the archive lacks {rounds.format_key(number, '')}")
        indexes.append(index)
    return indexes[::-1]


async def _advance_state(
    stripe: Stripe,
    rounds: ArchivedRounds,
    state: StripeState,
    indexes: Sequence[FinalIndex],
    list_schedules: _ScheduleSource,
) -> StripeState:
    for index in indexes:
        try:
            stripe_sum = await rounds.compute_sum(index)
        except (DamagedRecordError, VerificationError) as error:
            raise NotFoundError(str(error)) from error
        recipe = stripe.recipe.append_schedules(list_schedules(index.commit.round_number))
        state, _, _ = await asyncio.to_thread(advance_stripe, recipe, state, stripe_sum)
    return state
