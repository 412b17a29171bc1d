from datetime import datetime

import pytest

from roundledger.client.local.service_schedule import Schedule, parse_hours
from roundledger.protocol.errors import ConfigurationError


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("22-7", [0, 1, 2, 3, 4, 5, 6, 22, 23]),
        (" 12:00 \u2013 13:30, 22-24", [12, 13, 22, 23]),
        ("08:01-10:00", [9]),
        ("0-24", list(range(24))),
        ("24:00-1", [0]),
    ],
)
def test_hours_select_the_times_of_work(text, expected):
    schedule = Schedule(parse_hours(text))
    assert [
        hour for hour in range(24) if schedule.is_active(datetime(2030, 1, 1, hour))
    ] == expected


@pytest.mark.parametrize(
    "text", ["", "7", "7-7", "25-3", "1-24:30", "1-24:10", "9:60-10", "9pm-7am"]
)
def test_invalid_hours_are_refused(text):
    with pytest.raises(ConfigurationError, match="--hours"):
        parse_hours(text)


def test_a_pause_ends_at_its_time():
    end = datetime(2030, 1, 1, 12)
    schedule = Schedule(pause_end_time=int(end.timestamp()))
    assert [schedule.is_active(end.replace(hour=hour)) for hour in (11, 12)] == [False, True]
