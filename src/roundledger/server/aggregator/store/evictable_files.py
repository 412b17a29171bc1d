"""Lists and deletes one kind of the final rounds' files that a short disk may give up."""

import asyncio
import re
from collections.abc import AsyncGenerator
from contextlib import suppress

from roundledger.server.aggregator.store.history_store import ROUNDS_PER_DIRECTORY, FinalRoundStore
from roundledger.storage.disk import Disk, MissingFileError, StorageError
from roundledger.storage.snapshot import TEMPORARY_SUFFIX


class EvictableFiles:
    def __init__(self, disk: Disk, history: FinalRoundStore, suffix_pattern: str) -> None:
        self._disk = disk
        self._history = history
        self._name_pattern = re.compile(
            rf".*/([0-9]{{10}})\.({suffix_pattern})({re.escape(TEMPORARY_SUFFIX)})?"
        )
        # The directories that are known to have no such file.
        self._empty_directory_indexes: set[int] = set()

    def record_write(self, round_number: int) -> None:
        self._empty_directory_indexes.discard(round_number // ROUNDS_PER_DIRECTORY)

    async def iterate_rounds(self, last_round: int) -> AsyncGenerator[int, None]:
        """Yield the rounds with a whole or a partial file, oldest first."""
        for directory_index in range(last_round // ROUNDS_PER_DIRECTORY + 1):
            if directory_index not in self._empty_directory_indexes:
                for round_number in await self._list_rounds(directory_index):
                    yield round_number

    async def delete_files(self, round_number: int) -> int:
        """Return how many bytes were freed."""
        freed_bytes = 0
        for name, number in await self._list_files(round_number):
            if number == round_number:
                with suppress(MissingFileError):
                    freed_bytes += await asyncio.to_thread(self._disk.get_size, name)
                    await asyncio.to_thread(self._disk.delete_file, name)
        return freed_bytes

    async def _list_rounds(self, directory_index: int) -> list[int]:
        # Added first, so that a write during the listing removes it again.
        self._empty_directory_indexes.add(directory_index)
        files: list[tuple[str, int]] = []
        with suppress(StorageError):
            if not (files := await self._list_files(directory_index * ROUNDS_PER_DIRECTORY)):
                return []
        self._empty_directory_indexes.discard(directory_index)
        return sorted({number for _, number in files})

    async def _list_files(self, round_number: int) -> list[tuple[str, int]]:
        """Return the name and round of each file in the directory of `round_number`."""
        names = sorted(await self._history.list_names(round_number))
        matches = map(self._name_pattern.fullmatch, names)
        return [(match[0], int(match[1])) for match in matches if match]
