"""Tells a full link from a majority of slow clients. See journal/many-slow-readers.md."""

from collections.abc import Iterable
from typing import NamedTuple

# An address needs this many uncongested samples in a row, while most others are congested.
MIN_CLEAR_SAMPLE_COUNT = 5
# While most are not, the count falls by this much per interval. Slow lines look idle at times.
CLEAR_DECAY = 2
MAX_CLEAR_COUNT = 15
MEMORY_INTERVAL_COUNT = 20
# A client with a shorter round trip may be inside the data centre, and not cross its bottleneck.
MIN_DISTANT_RTT_US = 3_000


class PathSample(NamedTuple):
    is_congested: bool
    address: str
    base_rtt_us: float


class _Record(NamedTuple):
    sample: PathSample
    interval_number: int
    clear_count: int
    # In this sample or the previous one, because a slow line looks idle now and then.
    was_congested: bool


class AddressHistory:
    """The latest sample of each address. At a low rate, one interval has only one or two."""

    def __init__(self) -> None:
        self._records: dict[str, _Record] = {}
        self._interval_number = 0

    def add_samples(self, samples: Iterable[PathSample]) -> None:
        """Call it once per interval."""
        self._interval_number += 1
        first_number = self._interval_number - MEMORY_INTERVAL_COUNT
        old = {key: i for key, i in self._records.items() if i.interval_number > first_number}
        records = self._records = old.copy()
        for sample in sorted(samples):  # An address's congested connection decides.
            previous = old.get(sample.address, _Record(sample, 0, 0, False))
            count = 0 if sample.is_congested else min(MAX_CLEAR_COUNT, previous.clear_count + 1)
            was_congested = sample.is_congested or previous.sample.is_congested
            records[sample.address] = _Record(sample, self._interval_number, count, was_congested)
        if 2 * sum(item.was_congested for item in records.values()) <= len(records):
            for key, item in records.items():
                records[key] = item._replace(clear_count=max(0, item.clear_count - CLEAR_DECAY))

    def is_link_clear(self) -> bool:
        """Return whether an address stays uncongested, which it could not on a full link."""
        records = self._records.values()
        rtts_us = (item.sample.base_rtt_us for item in records if item.was_congested)
        min_rtt_us = MIN_DISTANT_RTT_US if max(rtts_us, default=0) >= MIN_DISTANT_RTT_US else 0
        return any(
            item.clear_count >= MIN_CLEAR_SAMPLE_COUNT and item.sample.base_rtt_us >= min_rtt_us
            for item in records
        )
