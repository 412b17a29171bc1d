"""Deletes the uploaded shards of a dataset whose order the owner never issued.

Only an upload that creates a dataset's directory marks it. A successor's datasets, which precede
its first orders, therefore stay.
"""

import asyncio
from contextlib import closing, suppress
from typing import NoReturn

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.amendments import list_added_specs
from roundledger.protocol.api.added_data import LEASE_MS
from roundledger.protocol.recipe import DatasetSpec
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS
from roundledger.storage.disk import Disk
from roundledger.training.shards import SHARDS_NAME, get_added_directory_name

MARKER_SUFFIX = ".unordered"
CHECKS_PER_LEASE = 24


class UnorderedDatasets:
    def __init__(self, disk: Disk, ledger: LedgerView) -> None:
        self._disk = disk
        self._ledger = ledger
        # By directory name. A restart begins each lease again.
        self._renewed_ms: dict[str, int] = {}
        self._lock = asyncio.Lock()

    async def renew_lease(self, spec: DatasetSpec) -> None:
        """Call it before each write of an upload."""
        name = get_added_directory_name(spec)
        self._renewed_ms[name] = get_monotonic_ms()
        async with self._lock:
            if name not in self._list_ordered_names():
                await asyncio.to_thread(self._mark_new_directory, name)

    async def run(self) -> NoReturn:
        while True:
            await asyncio.sleep(LEASE_MS / CHECKS_PER_LEASE / 1000)
            await self.check_markers()

    async def check_markers(self) -> None:
        """Unmark the datasets that have an order, and delete those whose lease has expired."""
        with suppress(*RECOVERABLE_ERRORS):
            for file_name in await asyncio.to_thread(self._disk.list_files, SHARDS_NAME):
                if file_name.endswith(MARKER_SUFFIX):
                    await self._check_marker(file_name.removesuffix(MARKER_SUFFIX))

    async def _check_marker(self, name: str) -> None:
        def is_expired() -> bool:
            now_ms = get_monotonic_ms()
            return now_ms - self._renewed_ms.setdefault(name, now_ms) > LEASE_MS

        if was_expired := is_expired():
            await self._ledger.synchronize()
        async with self._lock:
            if name not in self._list_ordered_names():
                if not (was_expired and is_expired()):
                    return
                await asyncio.to_thread(self._disk.delete_directory, f"{SHARDS_NAME}/{name}")
            await asyncio.to_thread(self._disk.delete_file, f"{SHARDS_NAME}/{name}{MARKER_SUFFIX}")

    def _list_ordered_names(self) -> list[str]:
        specs = list_added_specs(self._ledger.state.training_amendments)
        return list(map(get_added_directory_name, specs))

    def _mark_new_directory(self, name: str) -> None:
        if not self._disk.list_files(f"{SHARDS_NAME}/{name}"):
            path = f"{SHARDS_NAME}/{name}{MARKER_SUFFIX}"
            with closing(self._disk.open_file(path, create=True)) as file:
                file.sync()
