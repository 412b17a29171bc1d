"""Final rounds with their signed headers, which stay in the log's `Accept` entries."""

import asyncio
from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass
from typing import cast

from msgspec.structs import replace

from roundledger.protocol.contributions import SignedHeader, hash_header
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import Accept, Entry
from roundledger.protocol.history import CommittedRound, FinalContribution, FinalRound
from roundledger.protocol.identifiers import (
    LogIndex,
    ParticipantIndex,
)
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import UnavailableError
from roundledger.server.fair_queues import FairSemaphore
from roundledger.server.replica.log.replicated_log import ReplicatedLog
from roundledger.server.replica.state.history import HistoryStore
from roundledger.server.replica.state.shared_cache import SharedCache

CACHED_ROUND_COUNT = 16
LOG_READ_BYTES = 128 * 1024
HEADERS_PER_ITERATION = 2_048


def find_host_offset(
    contributions: Sequence[FinalContribution], host_index: ParticipantIndex
) -> int | None:
    offset = bisect_left(contributions, host_index, key=lambda item: item.host_index)
    is_present = offset < len(contributions) and contributions[offset].host_index == host_index
    return offset if is_present else None


@dataclass(frozen=True)
class LoadedRound:
    final_round: FinalRound
    unaudited_counts: dict[ParticipantIndex, int]
    # Both in the order of `final_round.contributions`.
    headers: tuple[SignedHeader, ...]
    tree: MerkleTree

    def find_leaf_index(self, host_index: ParticipantIndex) -> int | None:
        return find_host_offset(self.final_round.contributions, host_index)


class FinalRounds:
    def __init__(self, run_id: Digest, log: ReplicatedLog, history: HistoryStore) -> None:
        self._run_id = run_id
        self._log = log
        self._history = history
        self._cache: SharedCache[LoadedRound] = SharedCache(CACHED_ROUND_COUNT)
        # One at a time, so that readers of old rounds cannot occupy the event loop.
        self._load_lock = FairSemaphore()

    async def get_round(self, round_number: int, max_unverified_ms: int = 0) -> LoadedRound:
        """`round_number` must be final on this replica."""
        return await self._cache.get_value(
            round_number, lambda: self._load_round(round_number), max_unverified_ms
        )

    async def load_headers(
        self, round_number: int, contributions: Sequence[FinalContribution]
    ) -> tuple[FinalRound, tuple[SignedHeader, ...]]:
        """Return the round with only `contributions`, and their headers. It reads no others."""
        totals = await self._history.load_totals(round_number)
        final_round = replace(totals, contributions=tuple(contributions))
        return final_round, await self._read_headers(final_round)

    async def load_base_commit(self, final_round: FinalRound) -> CommittedRound | None:
        """Return the commit on which the round's slots were computed, or None in round 1."""
        if final_round.base_commit or (number := final_round.commit.round_number) == 1:
            return final_round.base_commit
        return (await self._history.load_totals(number - 1)).commit

    async def _load_round(self, round_number: int) -> LoadedRound:
        details = await self._history.load_details(round_number)
        async with self._load_lock:
            headers = await self._read_headers(details.final_round)
            leaves: list[Digest] = []
            for start in range(0, len(headers), HEADERS_PER_ITERATION):
                part = headers[start : start + HEADERS_PER_ITERATION]
                leaves += (hash_header(self._run_id, header.body) for header in part)
                await asyncio.sleep(0)
            tree = MerkleTree(leaves)
        return LoadedRound(details.final_round, details.unaudited_counts, headers, tree)

    async def _read_headers(self, final_round: FinalRound) -> tuple[SignedHeader, ...]:
        contributions, commit = final_round.contributions, final_round.commit
        unread_indexes = {contribution.accept_index for contribution in contributions}
        headers: dict[tuple[int, int, int], SignedHeader] = {}
        base = commit.round_number, final_round.compute_base_digest()
        while unread_indexes:
            first_index = min(unread_indexes)
            encoded_entries = await self._log.read_entries(first_index, LOG_READ_BYTES)
            if not encoded_entries:
                raise UnavailableError(f"the log does not reach log_index={first_index} yet")
            for log_index, encoded_entry in enumerate(encoded_entries, first_index):
                if log_index in unread_indexes:
                    unread_indexes.remove(LogIndex(log_index))
                    accept = cast(Accept, decode(encoded_entry, Entry).command)
                    for header in accept.headers:
                        # Of two headers for one slot, the ledger accepted the first.
                        if ((slot := header.body.slot).round_number, slot.base_digest) == base:
                            key = log_index, slot.host_index, header.body.executor_index
                            headers.setdefault(key, header)
            await asyncio.sleep(0)
        return tuple(
            headers[item.accept_index, item.host_index, item.executor_index]
            for item in contributions
        )
