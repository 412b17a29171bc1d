"""The randomized election timeout and its backoff."""

from typing import Protocol

from roundledger.consensus.guarded import guard_attributes
from roundledger.consensus.settings import LogSettings

MAX_RANDOM_FACTOR = 1.6
MAX_BACKOFF_FACTOR = 16
BACKOFF_WINDOW_MS = 10_000
CONTACT_TIMEOUT_FACTOR = 3
# An election takes two round trips, and a lost heartbeat delays the next ones by about two.
ROUND_TRIPS_PER_TIMEOUT = 4


class RandomSource(Protocol):
    def randint(self, a: int, b: int, /) -> int: ...


@guard_attributes("timeout_ms", "_deadline_ms")
class ElectionTimer:
    """Counts ticks instead of reading the clock, so that a process that was paused or starved of
    CPU reads its waiting messages before it suspects the leader.
    """

    def __init__(self, settings: LogSettings, random: RandomSource) -> None:
        self._settings = settings
        self._random = random
        self.timeout_ms = self._min_timeout_ms = settings.election_timeout_ms
        # What the pauses of a busy leader need, if that is more than the setting.
        self.load_timeout_ms = 0
        self._silence_ms = 0
        self._deadline_ms = 0
        self._term_age_ms = BACKOFF_WINDOW_MS
        self._can_back_off = False
        self._steady_ms = 0
        self.restart()

    @property
    def contact_timeout_ms(self) -> int:
        """How long ago an exchange may have begun and still count as recent contact."""
        return CONTACT_TIMEOUT_FACTOR * self.timeout_ms

    def follow_round_trip(self, round_trip_ms: int) -> None:
        """Move the lower bound of the timeout, and the timeout unless it has backed off."""
        configured_ms = self._settings.election_timeout_ms
        needed_ms = max(ROUND_TRIPS_PER_TIMEOUT * round_trip_ms, self.load_timeout_ms)
        min_timeout_ms = min(max(configured_ms, needed_ms), MAX_BACKOFF_FACTOR * configured_ms)
        if self.timeout_ms <= max(self._min_timeout_ms, min_timeout_ms):
            self.timeout_ms = min_timeout_ms
        self._min_timeout_ms = min_timeout_ms

    def restart(self, extra_ms: int = 0) -> None:
        max_timeout_ms = int(self.timeout_ms * MAX_RANDOM_FACTOR)
        self._silence_ms = 0
        self._deadline_ms = self._random.randint(self.timeout_ms, max_timeout_ms) + extra_ms

    def has_just_missed_heartbeat(self) -> bool:
        """Return whether the latest tick was the first to end a whole interval of silence."""
        return self._silence_ms == 2 * self._settings.heartbeat_interval_ms

    def expire_after(self, delay_ms: int) -> None:
        """Shorten the present timeout to the first tick that is more than `delay_ms` away."""
        self._deadline_ms = min(self._deadline_ms, self._silence_ms + delay_ms + 1)

    def is_restart_recent(self) -> bool:
        """Return whether the replies to requests from the latest restart may still be in flight."""
        return self._silence_ms < self.timeout_ms // 2

    def advance(self) -> bool:
        """Count one tick, and return whether the timeout has expired."""
        tick_ms = self._settings.heartbeat_interval_ms
        self._silence_ms += tick_ms
        self._term_age_ms += tick_ms
        # Halve the timeout only when the result would have left a margin of two for a while.
        is_steady = self._silence_ms <= self.timeout_ms // 4
        self._steady_ms = self._steady_ms + tick_ms if is_steady else 0
        if self._steady_ms >= BACKOFF_WINDOW_MS:
            self._steady_ms = 0
            self.timeout_ms = max(self.timeout_ms // 2, self._min_timeout_ms)
        return self._silence_ms >= self._deadline_ms

    def record_new_term(self) -> None:
        self._can_back_off = self._term_age_ms < BACKOFF_WINDOW_MS
        self._term_age_ms = 0

    def back_off(self) -> None:
        """Double the timeout if the previous term was short, at most once per term."""
        if self._can_back_off:
            max_timeout_ms = MAX_BACKOFF_FACTOR * self._settings.election_timeout_ms
            self.timeout_ms = min(2 * self.timeout_ms, max_timeout_ms)
            self._can_back_off, self._steady_ms = False, 0
