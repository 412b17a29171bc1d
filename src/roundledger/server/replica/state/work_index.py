"""Finds the final contributions that a key has executed or passed, without reading the others.

The index is derived from the history in the background. A missing or damaged file is derived again.
"""

import asyncio
import logging
import re
from bisect import bisect_left
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NoReturn

import numpy as np

from roundledger.concurrency import retry_until_success
from roundledger.ledger.table.layout import IntegerRows
from roundledger.protocol.history import FinalContribution, FinalRound
from roundledger.protocol.replies import UnavailableError
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.history import RETRY_DELAY_MS, HistoryStore
from roundledger.server.replica.state.work_files import read_block, write_block
from roundledger.server.replica.state.work_rows import (
    EXECUTOR,
    ROUND,
    build_contribution,
    build_rows,
    join_rows,
    select_party_rows,
)
from roundledger.storage.disk import Disk, StorageError

# The name carries the format version.
INDEX_DIRECTORY = "work-index-1"
# A block ends at either limit. They bound the memory, and the rounds that a start reads again.
MAX_BLOCK_ROUNDS = 1024
MAX_BLOCK_ROWS = 2**18
# The background task waits for this many rounds. A reader adds the remainder itself.
BATCH_ROUNDS = 8

_FILE_NAME = re.compile(INDEX_DIRECTORY + r"/([0-9]{10})-([0-9]{10})-[0-9a-f]{16}")

logger = logging.getLogger(__name__)


@dataclass
class Block:
    first_round: int
    last_round: int
    # Empty for the latest block, which is in `unsaved_rows`, with an element for each round.
    file_name: str = ""
    unsaved_rows: list[IntegerRows] = field(default_factory=list)
    unsaved_row_count: int = 0


def _format_file_name(first_round: int, final_round: FinalRound) -> str:
    """The chain digest of its last round ties a file to one ledger."""
    number, digest = final_round.commit.round_number, final_round.link.chain_digest
    return f"{INDEX_DIRECTORY}/{first_round:010}-{number:010}-{digest[:8].hex()}"


class WorkIndex:
    def __init__(self, disk: Disk, applier: Applier, history: HistoryStore) -> None:
        self._disk = disk
        self._applier = applier
        self._state = applier.state
        self._history = history
        # Consecutive from round 1 on. Empty until the stored files have been listed.
        self._blocks: list[Block] = []
        self._write_lock = asyncio.Lock()

    async def run(self) -> NoReturn:
        def has_new_rounds() -> bool:
            # After a peer's snapshot, each earlier round would be fetched twice.
            is_copying = self._history.uncopied_round_count
            new_count = self._state.final_round - self._get_last_round()
            return new_count >= BATCH_ROUNDS and not is_copying

        while True:
            await self._applier.changes.wait_until(has_new_rounds, None)
            await retry_until_success(
                lambda: self._index_rounds(self._state.final_round),
                UnavailableError,
                RETRY_DELAY_MS,
            )

    async def list_blocks(self, rounds: range) -> list[Block]:
        """Return the blocks that cover `rounds`, which must be final."""
        if not rounds:
            return []
        await self._index_rounds(rounds[-1])
        first, last = (
            bisect_left(self._blocks, number, key=lambda block: block.last_round)
            for number in (rounds[0], rounds[-1])
        )
        return self._blocks[first : last + 1]

    async def load_rows(self, block: Block, indexes: Collection[int]) -> IntegerRows:
        """Return each row that one of `indexes` has executed or passed, at least once."""
        parts = list(block.unsaved_rows)
        if block.file_name:
            try:
                return await asyncio.to_thread(read_block, self._disk, block.file_name, indexes)
            except StorageError as error:
                logger.warning("deriving %s again: %s", block.file_name, error)
            numbers = range(block.first_round, block.last_round + 1)
            parts = [build_rows(await self._load_round(number)) for number in numbers]
            async with self._write_lock:
                await self._write_block(block.file_name, parts)
        return await asyncio.to_thread(lambda: select_party_rows(join_rows(parts), indexes))

    async def load_executed(self, index: int, rounds: range) -> dict[int, list[FinalContribution]]:
        """Return, by round, what `index` has executed and the referee has not passed."""
        parts = [await self.load_rows(block, [index]) for block in await self.list_blocks(rounds)]
        rows, executed = join_rows(parts), dict[int, list[FinalContribution]]()
        rows = rows[(rows[:, EXECUTOR] == index) & np.isin(rows[:, ROUND], rounds)]
        for row in np.unique(rows, axis=0):
            executed.setdefault(row.item(ROUND), []).append(build_contribution(row))
        return executed

    def _get_last_round(self) -> int:
        return self._blocks[-1].last_round if self._blocks else 0

    async def _index_rounds(self, last_round: int) -> None:
        while self._get_last_round() < last_round:
            async with self._write_lock:
                self._blocks = self._blocks or await self._recover_blocks()
                if self._get_last_round() < last_round:
                    await self._index_round(self._blocks[-1])

    async def _index_round(self, block: Block) -> None:
        """A cancellation leaves `block` as it was."""
        final_round = await self._load_round(block.last_round + 1)
        rows = build_rows(final_round)
        is_full = block.unsaved_row_count + len(rows) >= MAX_BLOCK_ROWS
        if is_full or len(block.unsaved_rows) + 1 == MAX_BLOCK_ROUNDS:
            file_name = _format_file_name(block.first_round, final_round)
            await self._write_block(file_name, [*block.unsaved_rows, rows])
            block.file_name, block.unsaved_rows = file_name, []
            self._blocks.append(Block(block.last_round + 2, block.last_round + 1))
        else:
            block.unsaved_rows.append(rows)
            block.unsaved_row_count += len(rows)
        block.last_round += 1

    async def _load_round(self, round_number: int) -> FinalRound:
        await asyncio.sleep(0)  # A record that is still in memory would never yield.
        return (await self._history.load_details(round_number)).final_round

    async def _write_block(self, file_name: str, parts: list[IntegerRows]) -> None:
        try:
            await asyncio.to_thread(lambda: write_block(self._disk, file_name, join_rows(parts)))
        except StorageError as error:
            logger.warning("cannot store %s, so each use derives it again: %s", file_name, error)

    async def _recover_blocks(self) -> list[Block]:
        """Adopt the files of this ledger's final rounds, and delete all others."""
        names: list[str] = []
        with suppress(StorageError):
            base_names = await asyncio.to_thread(self._disk.list_files, INDEX_DIRECTORY)
            names = [f"{INDEX_DIRECTORY}/{name}" for name in base_names]
        blocks: list[Block] = []
        next_round = 1
        for match in filter(None, map(_FILE_NAME.fullmatch, names)):
            if int(match[1]) == next_round and int(match[2]) <= self._state.final_round:
                blocks.append(Block(next_round, int(match[2]), match[0]))
                next_round = int(match[2]) + 1
        if blocks:
            final_round = await self._load_round(blocks[-1].last_round)
            if blocks[-1].file_name != _format_file_name(blocks[-1].first_round, final_round):
                blocks, next_round = [], 1
        for name in sorted(set(names) - {block.file_name for block in blocks}):
            with suppress(StorageError):
                await asyncio.to_thread(self._disk.delete_file, name)
        return [*blocks, Block(next_round, next_round - 1)]
