"""When a volunteer's service works: its hours of the day, and its pause."""

import os
import re
from datetime import datetime
from pathlib import Path

from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.errors import ConfigurationError
from roundledger.storage.local_files import read_record_file, write_record_file

MINUTES_PER_DAY = 24 * 60
_FILE_NAME, _FILE_KIND = "service.schedule", "service-schedule"
_TIME = r"\s*([01]?[0-9]|2[0-3]|24(?!:0?[1-9]))(?::([0-5][0-9]))?\s*"


class Schedule(Message, frozen=True):
    # Pairs of a first and an end minute of the local day, which may span midnight. Empty: always.
    periods: tuple[tuple[Unsigned, Unsigned], ...] = ()
    # In seconds since the Unix epoch.
    pause_end_time: Unsigned = 0

    def is_active(self, now: datetime) -> bool:
        minute = 60 * now.hour + now.minute
        is_in_period = any(
            (minute - start) % MINUTES_PER_DAY
            < ((end - start) % MINUTES_PER_DAY or MINUTES_PER_DAY)
            for start, end in self.periods
        )
        return now.timestamp() >= self.pause_end_time and (is_in_period or not self.periods)


def parse_hours(text: str) -> tuple[tuple[int, int], ...]:
    """Parse ranges such as `22-7` or `12:00-13:30,18-24`."""
    periods = []
    for part in text.split(","):
        if not (match := re.fullmatch(f"{_TIME}[-\u2013]{_TIME}", part)):
            raise ConfigurationError(f"--hours {text!r} is not like 22-7 or 12:00-13:30,18-24")
        start_hour, start_minute, end_hour, end_minute = map(int, match.groups("0"))
        periods.append((60 * start_hour + start_minute, 60 * end_hour + end_minute))
        if periods[-1][0] == periods[-1][1]:
            raise ConfigurationError(f"--hours {part.strip()!r} is empty; the whole day is 0-24")
    return tuple(periods)


def has_schedule(state_directory: Path) -> bool:
    return os.access(state_directory / _FILE_NAME, os.F_OK)


def read_schedule(state_directory: Path) -> Schedule:
    path = state_directory / _FILE_NAME
    return read_record_file(path, _FILE_KIND, Schedule) if path.exists() else Schedule()


def write_schedule(state_directory: Path, schedule: Schedule) -> None:
    write_record_file(state_directory / _FILE_NAME, _FILE_KIND, schedule)
