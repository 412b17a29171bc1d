"""Reads the headers that a round accepted on an abandoned base from the replicas' entries.

The ledger state drops them when the round reopens, and an aggregator may have missed, evicted or
lost its own copies.
"""

from collections import defaultdict

from roundledger.protocol.api.reads import READ_ENTRIES, EntriesRead
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import Accept, Entry
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.caching import LruCache, SingleFlight

MAX_CACHED_RANGE_COUNT = 4

_HeadersBySlot = dict[Slot, list[SignedHeader]]


class AbandonedHeaders:
    def __init__(self, ledger: LedgerView) -> None:
        self._ledger = ledger
        # By epoch, round number and base digest.
        self._ranges: LruCache[tuple[int, int, bytes], range] = LruCache(MAX_CACHED_RANGE_COUNT)
        # Both by range of log indexes.
        self._headers: LruCache[range, _HeadersBySlot] = LruCache(MAX_CACHED_RANGE_COUNT)
        self._reads: SingleFlight[range, _HeadersBySlot] = SingleFlight()

    async def fetch_headers(self, slot: Slot) -> list[SignedHeader]:
        """Return the logged headers of `slot`, if its base is abandoned. They are unverified."""
        key = self._ledger.state.epoch, slot.round_number, slot.base_digest
        if (indexes := self._ranges.get(key)) is None:
            indexes = self._ranges.put(key, self._find_log_indexes(slot))
        if not indexes:
            return []
        if (headers := self._headers.get(indexes)) is None:
            headers = await self._reads.compute(indexes, lambda: self._read_headers(indexes))
        return headers.get(slot, [])

    def _find_log_indexes(self, slot: Slot) -> range:
        """This searches all rollbacks of the run. The result is empty for any other base."""
        ledger, number = self._ledger, slot.round_number
        if (base := ledger.find_abandoned_parent(number, slot.base_digest)) is None:
            return range(0)
        last_index = max(
            rollback.log_index
            for rollback in ledger.state.rollbacks
            if rollback.first_round <= number
        )
        return range(base.commit_index + 1, last_index + 1)

    async def _read_headers(self, indexes: range) -> _HeadersBySlot:
        headers: _HeadersBySlot = defaultdict(list)
        first_index = indexes.start
        while first_index < indexes.stop:
            request = EntriesRead(
                first_index, indexes.stop - first_index, min_log_index=indexes[-1]
            )
            entries = (await self._ledger.call_replica(READ_ENTRIES, request)).entries
            if not entries:
                raise UnavailableError(f"the replicas sent no entry at log_index={first_index}")
            for entry in filter(None, entries):
                if isinstance(command := decode(entry, Entry).command, Accept):
                    for signed in command.headers:
                        headers[signed.body.slot].append(signed)
            first_index += len(entries)
        return self._headers.put(indexes, headers)
