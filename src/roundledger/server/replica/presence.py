"""Who is online. Thousands of presences travel each second, so each is packed into an integer."""

from collections.abc import Iterable, Iterator
from itertools import islice, repeat
from typing import cast

from roundledger.protocol.api.participation import Presence
from roundledger.protocol.checksums import is_intact
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.server.replica.peer_api import OnlineSets

# Longer than the interval of liveness reports plus a client's longest backoff.
OFFLINE_TIMEOUT_MS = 4_000
MIN_REFRESH_INTERVAL_MS = 1_000
# A refresh scans every presence.
PRESENCES_PER_REFRESH_MS = 4
# From the lowest bit: `participant_index`, which is then the hash, `accepts_substitution` and
# `audit_capacity`.
_SUBSTITUTION_BIT = MAX_INTEGER + 1
_CAPACITY_UNIT = 2 * _SUBSTITUTION_BIT


def pack_presence(presence: Presence) -> int:
    flags = (
        presence.audit_capacity * _CAPACITY_UNIT + presence.accepts_substitution * _SUBSTITUTION_BIT
    )
    return flags + presence.participant_index


def unpack_presence(packed: int) -> Presence:
    index = ParticipantIndex(packed & MAX_INTEGER)
    return Presence(index, packed // _CAPACITY_UNIT, bool(packed & _SUBSTITUTION_BIT))


class RecentPresences:
    """The packed presences that were reported within `timeout_ms`, in order of their arrival."""

    def __init__(self, timeout_ms: int) -> None:
        self._timeout_ms = timeout_ms
        self._expiries_ms: dict[int, int] = {}
        # No presence expires earlier.
        self._min_expiry_ms = 0

    def add_presences(self, presences: Iterable[int], now_ms: int) -> list[int]:
        """Return those that are new."""
        expiries_ms, known_count = self._expiries_ms, len(self._expiries_ms)
        expiries_ms.update(zip(presences, repeat(now_ms + self._timeout_ms)))
        return list(islice(reversed(expiries_ms), len(expiries_ms) - known_count))[::-1]

    def remove_expired(self, now_ms: int) -> list[int]:
        if now_ms < self._min_expiry_ms:
            return []
        expiries_ms = self._expiries_ms
        expired = [item for item, expiry_ms in expiries_ms.items() if expiry_ms <= now_ms]
        for item in expired:
            del expiries_ms[item]
        self._min_expiry_ms = min(expiries_ms.values(), default=0)
        return expired

    def list_indexes(self) -> set[ParticipantIndex]:
        return cast(set[ParticipantIndex], {item & MAX_INTEGER for item in self._expiries_ms})

    def iterate_auditors(self) -> Iterator[ParticipantIndex]:
        return self._iterate_indexes(-_CAPACITY_UNIT)

    def iterate_substitutes(self) -> Iterator[ParticipantIndex]:
        return self._iterate_indexes(_SUBSTITUTION_BIT)

    def _iterate_indexes(self, mask: int) -> Iterator[ParticipantIndex]:
        indexes = (item & MAX_INTEGER for item in self._expiries_ms if item & mask)
        return cast(Iterator[ParticipantIndex], indexes)


class PresenceCollector:
    """Merges the reports of all replicas at the leader, for status and the dashboard."""

    def __init__(self) -> None:
        self._recent = RecentPresences(OFFLINE_TIMEOUT_MS)
        self._sets: OnlineSets | None = None
        self._refresh_due_ms = self._last_report_ms = -OFFLINE_TIMEOUT_MS

    def merge_presences(self, presences: Iterable[int], now_ms: int) -> OnlineSets | None:
        """Return None while a new leader cannot have heard of everybody."""
        if now_ms - self._last_report_ms >= OFFLINE_TIMEOUT_MS:
            self._sets, self._refresh_due_ms = None, now_ms + OFFLINE_TIMEOUT_MS
        self._last_report_ms, recent = now_ms, self._recent
        recent.add_presences(presences, now_ms)
        if now_ms >= self._refresh_due_ms:
            recent.remove_expired(now_ms)
            indexes, auditors = recent.list_indexes(), set(recent.iterate_auditors())
            self._sets = OnlineSets(_encode_ranges(indexes), _encode_ranges(auditors))
            interval_ms = len(indexes) // PRESENCES_PER_REFRESH_MS
            self._refresh_due_ms = now_ms + max(MIN_REFRESH_INTERVAL_MS, interval_ms)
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
