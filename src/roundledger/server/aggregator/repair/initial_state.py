"""Finds damage in the files of a stripe's initial state, and copies them from the group."""

import asyncio
from contextlib import suppress
from functools import partial
from typing import NoReturn

import numpy as np

from roundledger.protocol.errors import RoundledgerError
from roundledger.server.aggregator.memory_budget import scope_leases
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.repair.scrubber import wait_for_rate_limit
from roundledger.server.aggregator.store.initial_state import InitialFile, InitialStateFiles
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.problems import ProblemRegistry
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.local_files import delete_temporary_files, write_file
from roundledger.training.memory import allocate_array

PROBLEM_CODE = "initial_state_damaged"
# Threads find the damage, so nothing signals it.
POLL_INTERVAL_MS = 1_000


class InitialStateRepairer:
    def __init__(
        self,
        store: StripeStore,
        peers: PeerGroup,
        files: InitialStateFiles,
        problems: ProblemRegistry,
    ) -> None:
        self._store = store
        self._peers = peers
        self._files = files
        self._problems = problems

    async def check_files(self) -> None:
        stripe = self._store.stripe
        for file in self._files.list_files(stripe.index):
            with suppress(DamagedRecordError):
                await asyncio.to_thread(self._files.verify_file, file)
            await wait_for_rate_limit(stripe, file.byte_count)

    async def repair_files(self) -> NoReturn:
        files = self._files.list_files(self._store.stripe.index)
        while True:
            await asyncio.sleep(POLL_INTERVAL_MS / 1000)
            for file in files:
                try:
                    if file.path in self._files.damaged_paths:
                        with scope_leases():
                            await self._repair_file(file)
                    self._problems.clear_problem(PROBLEM_CODE, subject=file.path.name)
                except RoundledgerError as error:
                    message = f"cannot repair {file.path.name}; copy it from a backup: {error}"
                    self._problems.report_problem(PROBLEM_CODE, message, subject=file.path.name)

    async def _repair_file(self, file: InitialFile) -> None:
        peers = self._peers
        array = await self._store.stripe.allocate(lambda: allocate_array(file.byte_count, np.uint8))
        download = partial(peers.download_into, array.data, 0, file.digest, endpoint=file.endpoint)
        await peers.try_members(peers.peer_names, download)
        await asyncio.to_thread(delete_temporary_files, file.path)
        await asyncio.to_thread(write_file, file.path, array.data)
        self._files.damaged_paths.discard(file.path)
        self._store.damage_count += 1
        self._store.changes.notify()
