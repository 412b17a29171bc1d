"""A copy of a volunteer's weights on its disk, so that a restart downloads only deltas.

Each stripe is one segment with two records: a `_Label` and the values.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import Literal, NoReturn

from roundledger.client.context import RunResources
from roundledger.client.lineage import Version
from roundledger.concurrency import run_concurrently
from roundledger.protocol.encoding import Record, Unsigned, decode, encode
from roundledger.protocol.errors import DecodingError
from roundledger.protocol.versions import check_encoded_version
from roundledger.storage.disk import Disk, StorageError
from roundledger.storage.segment import SegmentFile
from roundledger.storage.snapshot import replace_segment
from roundledger.training.aggregation import deserialize_weights, serialize_weights
from roundledger.training.codecs.base import Int32Array
from roundledger.training.layout import get_delta_bytes

SAVE_INTERVAL_MS = 30_000
# A stripe is written again when the deltas since its saved version reach this share of its size.
MAX_CATCH_UP_FRACTION = 1 / 8


class _Label(Record, frozen=True):
    format_version: Literal[1]
    stripe_index: Unsigned
    version: Version


class WeightsFiles:
    """The files can be recomputed, so one that is missing or damaged is ignored."""

    def __init__(self, disk: Disk, resources: RunResources) -> None:
        self._disk = disk
        self._resources = resources
        self._recipe = resources.run.manifest.recipe
        # By stripe index.
        self._saved_rounds: dict[int, int] = {}

    async def restore_stripes(self) -> None:
        """Fill the cache without a download: from the files, or else with the initial weights."""
        await run_concurrently(map(self._restore_stripe, range(self._recipe.stripe_count)))

    async def run(self, on_error: Callable[[StorageError], None]) -> NoReturn:
        while True:
            await asyncio.sleep(SAVE_INTERVAL_MS / 1000)
            try:
                for stripe_index in range(self._recipe.stripe_count):
                    await self._save_stripe(stripe_index)
            except StorageError as error:
                on_error(error)

    async def _restore_stripe(self, stripe_index: int) -> None:
        if saved := await asyncio.to_thread(self._read_stripe, stripe_index):
            version, values = saved
            self._resources.weights_cache.add_stripe(stripe_index, version, values)
            self._saved_rounds[stripe_index] = version.round_number
        else:
            await self._resources.compute_initial_stripe(stripe_index)

    async def _save_stripe(self, stripe_index: int) -> None:
        if not (newest := self._resources.weights_cache.get_newest_stripe(stripe_index)):
            return
        version, values = newest
        round_count = version.round_number - self._saved_rounds.get(stripe_index, 0)
        delta_bytes = get_delta_bytes(self._recipe, stripe_index)
        if round_count * delta_bytes >= MAX_CATCH_UP_FRACTION * values.nbytes:
            await asyncio.to_thread(self._write_stripe, _Label(1, stripe_index, version), values)
            self._saved_rounds[stripe_index] = version.round_number

    def _format_name(self, stripe_index: int) -> str:
        return f"weights-{self._resources.run.run_id.hex()[:16]}/{stripe_index}.stripe"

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
