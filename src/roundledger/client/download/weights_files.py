"""A copy of a volunteer's weights on its disk, so that a restart downloads only deltas.

Each stripe is one segment with two records: a `_Label` and the values. An unfinished snapshot is a
segment with a `_PartialLabel` and one `_Range` for each downloaded range.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from typing import Literal, NoReturn

from roundledger.client.download.downloads import Download
from roundledger.client.download.lineage import Version
from roundledger.client.download.transfers import plan_weights
from roundledger.client.duties.context import RunResources
from roundledger.concurrency import await_shielded, get_monotonic_ms, run_concurrently
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Record, Unsigned, decode, encode
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.versions import check_encoded_version
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import replace_segment
from roundledger.training.aggregation import deserialize_weights, serialize_weights
from roundledger.training.codecs.base import Int32Array
from roundledger.training.layout import get_delta_bytes

SAVE_INTERVAL_MS = 2_000
# The least time between two writes of a stripe that deltas have advanced.
MIN_REWRITE_INTERVAL_MS = 30_000
# A stripe is written again when the deltas since its saved version reach this share of its size.
MAX_CATCH_UP_FRACTION = 1 / 8


class _Label(Record, frozen=True):
    format_version: Literal[1]
    stripe_index: Unsigned
    version: Version


class _PartialLabel(Record, frozen=True):
    format_version: Literal[1]
    version: Version
    stripe_digest: Digest


class _Range(Record, frozen=True):
    offset: Unsigned
    data: memoryview


def format_directory_name(run_id: bytes) -> str:
    return f"weights-{run_id.hex()[:16]}"


class WeightsFiles:
    """The files can be recomputed, so one that is missing or damaged is ignored."""

    def __init__(self, disk: Disk, resources: RunResources) -> None:
        self._disk = disk
        self._resources = resources
        self._recipe = resources.run.manifest.recipe
        # By stripe index.
        self._saved_rounds: dict[int, int] = {}
        self._rewrite_due_ms: dict[int, int] = {}
        self._saved_offsets: dict[int, tuple[Version | None, set[int]]] = {}

    async def restore_stripes(self) -> None:
        """Fill the cache without a download: from the files, or else with the initial weights."""
        await run_concurrently(map(self._restore_stripe, range(self._recipe.stripe_count)))

    async def run(self, on_error: Callable[[StorageError], None]) -> NoReturn:
        """Save periodically, and once more when cancelled."""
        saving = None
        try:
            while True:
                await asyncio.sleep(SAVE_INTERVAL_MS / 1000)
                saving = asyncio.create_task(self._save_stripes(on_error))
                await await_shielded(saving)
        except asyncio.CancelledError:
            if saving:
                await saving
            await self._save_stripes(on_error)
            raise

    async def _restore_stripe(self, stripe_index: int) -> None:
        cache = self._resources.weights_cache
        if saved := await asyncio.to_thread(self._read_stripe, stripe_index):
            cache.add_stripe(stripe_index, *saved)
        else:
            await self._resources.compute_initial_stripe(stripe_index)
        if newest := cache.get_newest_stripe(stripe_index):
            self._saved_rounds[stripe_index] = newest[0].round_number
        if partial := await asyncio.to_thread(self._read_partial, stripe_index):
            cache.set_partial_snapshot(stripe_index, *partial)
            self._saved_offsets[stripe_index] = partial[0], set(partial[1].ranges)

    async def _save_stripes(self, on_error: Callable[[StorageError], None]) -> None:
        try:
            for stripe_index in range(self._recipe.stripe_count):
                if partial := self._resources.weights_cache.get_partial_snapshot(stripe_index):
                    await self._save_partial(stripe_index, *partial)
                else:
                    await self._save_stripe(stripe_index)
        except StorageError as error:
            on_error(error)

    async def _save_stripe(self, stripe_index: int) -> None:
        if not (newest := self._resources.weights_cache.get_newest_stripe(stripe_index)):
            return
        version, values = newest
        round_count = version.round_number - self._saved_rounds.get(stripe_index, -math.inf)
        catch_up_bytes = round_count * get_delta_bytes(self._recipe, stripe_index)
        has_partial = stripe_index in self._saved_offsets
        is_due = has_partial or get_monotonic_ms() >= self._rewrite_due_ms.get(stripe_index, 0)
        try:
            if is_due and catch_up_bytes >= MAX_CATCH_UP_FRACTION * values.nbytes:
                self._rewrite_due_ms[stripe_index] = get_monotonic_ms() + MIN_REWRITE_INTERVAL_MS
                label = _Label(1, stripe_index, version)
                await asyncio.to_thread(self._write_stripe, label, values)
                self._saved_rounds[stripe_index] = version.round_number
        finally:  # The partial file may hold the space that the stripe needs.
            if self._saved_offsets.pop(stripe_index, None):
                name = self._format_name(stripe_index, "partial")
                await asyncio.to_thread(self._disk.delete_file, name)

    async def _save_partial(self, stripe_index: int, version: Version, download: Download) -> None:
        saved_version, offsets = self._saved_offsets.get(stripe_index, (None, set()))
        records: list[Record] = []
        if is_new := saved_version != version or not offsets <= download.ranges.keys():
            records, offsets = [_PartialLabel(1, version, download.request.digest)], set()
        new_offsets = sorted(download.ranges.keys() - offsets)
        records += [_Range(offset, download.ranges[offset]) for offset in new_offsets]

        def append_records() -> None:
            name = self._format_name(stripe_index, "partial")
            with SegmentFile(self._disk, name, create=True) as segment:
                if is_new:
                    segment.truncate(0)
                segment.sync()  # Then damage to an earlier range costs only that range.
                segment.append(list(map(encode, records)))

        if new_offsets:
            # A failed write leaves a file too.
            self._saved_offsets.setdefault(stripe_index, (None, set()))
            await asyncio.to_thread(append_records)
            self._saved_offsets[stripe_index] = version, offsets.union(new_offsets)

    def _read_partial(self, stripe_index: int) -> tuple[Version, Download] | None:
        name = self._format_name(stripe_index, "partial")
        with suppress(StorageError, DecodingError), SegmentFile(self._disk, name) as segment:
            if payloads := [record.payload for record in segment.recover() if record.payload]:
                label = decode(payloads[0], _PartialLabel)
                round_number, digest = label.version.round_number, label.stripe_digest
                download = plan_weights(self._recipe, stripe_index, round_number, digest)
                ranges = (decode(payload, _Range) for payload in payloads[1:])
                # A saved range may span several, after `Download.merge_ranges`.
                download.ranges = {
                    item.offset + start: item.data[start : start + download.range_bytes]
                    for item in ranges
                    for start in range(0, len(item.data), download.range_bytes)
                }
                return label.version, download
        return None

    def _format_name(self, stripe_index: int, kind: str = "stripe") -> str:
        return f"{format_directory_name(self._resources.run.run_id)}/{stripe_index}.{kind}"

    def _write_stripe(self, label: _Label, values: Int32Array) -> None:
        with replace_segment(self._disk, self._format_name(label.stripe_index)) as segment:
            segment.append([encode(label), serialize_weights(values)])

    def _read_stripe(self, stripe_index: int) -> tuple[Version, Int32Array] | None:
        name = self._format_name(stripe_index)
        with suppress(StorageError, DecodingError), SegmentFile(self._disk, name) as segment:
            match [record.payload for record in segment.scan()]:
                case [bytes(encoded_label), bytes(data)]:
                    check_encoded_version(name, encoded_label, _Label)
                    if (label := decode(encoded_label, _Label)).stripe_index == stripe_index:
                        return label.version, deserialize_weights(data)
        return None
