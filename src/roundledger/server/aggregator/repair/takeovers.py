"""Decides when a member uploads the objects that an earlier one of a round's order has not."""

from roundledger.concurrency import get_monotonic_ms
from roundledger.server.aggregator.ledger_view import LedgerView
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.store.archive import ArchiveClient, ObjectInfo
from roundledger.server.caching import LruCache

# A member waits this long per earlier member. That exceeds the longest backoff after an outage.
TAKEOVER_DELAY_MS = 15_000
MAX_FOUND_KEYS = 4_096


class DeferredError(Exception):
    """No failure: the caller asks again once `is_deferred` is false."""


class TakeoverTimer:
    """An earlier member is not late during an outage, nor while it works through its backlog."""

    def __init__(self, client: ArchiveClient, peers: PeerGroup, ledger: LedgerView) -> None:
        self._client = client
        self._peers = peers
        self._ledger = ledger
        # By round number: when this member last found an object that was new to it.
        self._progress_times: dict[int, int] = {}
        self._found_keys: LruCache[str, bool] = LruCache(MAX_FOUND_KEYS)
        # The rounds up to this one awaited the end of that outage, and follow in no fixed order.
        self._backlog_round, self._outage_end_ms = 0, client.outage_end_ms

    def record_progress(self, round_number: int) -> None:
        now_ms, times = get_monotonic_ms(), self._progress_times
        min_ms = now_ms - len(self._peers.member_names) * TAKEOVER_DELAY_MS
        self._progress_times = {number: time for number, time in times.items() if time > min_ms}
        self._progress_times[round_number] = now_ms

    def is_deferred(self, round_number: int) -> bool:
        """Ask again after a request has succeeded, because only that shows an outage's end.

        Progress on later rounds does not count, or a round that a member lacks would wait forever.
        """
        peers = self._peers
        names = peers.rotate_members(round_number)[: peers.get_rank(round_number)]
        if not (earlier_count := sum(not peers.is_suspected(name) for name in names)):
            return False
        if self._outage_end_ms != self._client.outage_end_ms:
            self._outage_end_ms = self._client.outage_end_ms
            self._backlog_round = self._ledger.state.last_opened_round
        progress_times = (
            time_ms
            for number, time_ms in self._progress_times.items()
            if number <= max(round_number, self._backlog_round)
            and peers.rotate_members(number)[0] == names[0]
        )
        start_ms = max([self._outage_end_ms, *progress_times])
        return get_monotonic_ms() < start_ms + earlier_count * TAKEOVER_DELAY_MS

    async def ensure_object(self, round_number: int, key: str, data: bytes) -> ObjectInfo:
        """Raise `DeferredError` if the object is missing, and still an earlier member's task."""

        def require_turn() -> None:
            if self.is_deferred(round_number):
                raise DeferredError(f"an earlier member may still upload round {round_number}")
            self._found_keys.put(key, True)

        info = await self._client.ensure_object(key, data, require_turn)
        if not self._found_keys.get(key):
            self._found_keys.put(key, True)
            self.record_progress(round_number)
        return info
