"""Who is online. It informs status and the dashboard, and decides nothing."""

from collections.abc import Iterable
from typing import cast

from roundledger.protocol.api.participation import Presence
from roundledger.protocol.checksums import is_intact
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.server.replica.peer_api import OnlineSets

# Longer than the interval of liveness reports plus a client's longest backoff.
OFFLINE_TIMEOUT_MS = 4_000
MIN_REFRESH_INTERVAL_MS = 1_000
# A refresh scans every presence.
PRESENCES_PER_REFRESH_MS = 2


class PresenceCollector:
    """The leader's side. It merges the reports of all replicas."""

    def __init__(self) -> None:
        self._seen_ms: dict[Presence, int] = {}
        self._sets: OnlineSets | None = None
        self._refresh_due_ms = self._last_report_ms = -OFFLINE_TIMEOUT_MS

    def merge_presences(self, presences: Iterable[Presence], now_ms: int) -> OnlineSets | None:
        """Return None while a new leader cannot have heard of everybody."""
        if now_ms - self._last_report_ms >= OFFLINE_TIMEOUT_MS:
            self._sets, self._refresh_due_ms = None, now_ms + OFFLINE_TIMEOUT_MS
        self._last_report_ms = now_ms
        self._seen_ms.update(dict.fromkeys(presences, now_ms))
        if now_ms >= self._refresh_due_ms:
            interval_ms = len(self._seen_ms) // PRESENCES_PER_REFRESH_MS
            self._refresh_due_ms = now_ms + max(MIN_REFRESH_INTERVAL_MS, interval_ms)
            cutoff_ms = now_ms - OFFLINE_TIMEOUT_MS
            seen = self._seen_ms = {key: ms for key, ms in self._seen_ms.items() if ms > cutoff_ms}
            self._sets = OnlineSets(
                _encode_ranges({item.participant_index for item in seen}),
                _encode_ranges({item.participant_index for item in seen if item.audit_capacity}),
            )
        return self._sets


class PresenceTable:
    """Every replica's side, so that the times of departures survive a failover."""

    def __init__(self) -> None:
        self.is_known = False
        self.online_indexes: set[ParticipantIndex] = set()
        self.auditing_indexes: set[ParticipantIndex] = set()
        self._sets: OnlineSets | None = None
        self._departure_ms: dict[int, int] = {}

    def update_sets(self, sets: OnlineSets | None, now_ms: int) -> None:
        # One wrong bound would be decoded as billions of indexes.
        self.is_known = sets is not None and is_intact(sets)
        if sets is not None and self.is_known and sets != self._sets:
            online_indexes = _decode_ranges(sets.participants)
            for index in self.online_indexes - online_indexes:
                self._departure_ms[index] = now_ms - OFFLINE_TIMEOUT_MS
            self._sets, self.online_indexes = sets, online_indexes
            self.auditing_indexes = _decode_ranges(sets.auditors)

    def get_absence_ms(self, participant_index: ParticipantIndex, now_ms: int) -> int | None:
        """Return 0 for one that is online, and None for one that this process has never seen."""
        if participant_index in self.online_indexes:
            return 0
        departure_ms = self._departure_ms.get(participant_index)
        return None if departure_ms is None else now_ms - departure_ms


def _encode_ranges(indexes: set[ParticipantIndex]) -> tuple[int, ...]:
    return tuple(sorted(indexes ^ {index + 1 for index in indexes}))


def _decode_ranges(bounds: tuple[int, ...]) -> set[ParticipantIndex]:
    return cast(set[ParticipantIndex], set().union(*map(range, bounds[::2], bounds[1::2])))
