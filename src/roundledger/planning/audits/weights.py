"""Each auditor's idle capacity, from the time that it takes for one execution."""

from typing import NamedTuple

import numpy as np

from roundledger.ledger.table.layout import Floats, Integers, Mask

# A key that cannot finish its slot and one audit in this share of a round is slow. It gets no
# weight while the faster keys have this multiple of the needed capacity.
DUE_SHARE = 0.85
CAPACITY_MARGIN = 1.25
# A key's queue is paid off over this many rounds, which evens out the queues of a busy fleet.
BACKLOG_ROUND_COUNT = 4
# A few very fast keys may collude, so no key gets more repeats than this percentile of the keys,
# or than this multiple of the cap if that is more.
REPEAT_CAP_PERCENTILE, MIN_REPEAT_CAP_FACTOR = 85, 0.6
_BISECTION_STEP_COUNT = 12


class Devices(NamedTuple):
    """Each array has one element per auditor."""

    # The time for one average audit, in round lengths.
    duties: Floats
    is_host: Mask
    # The work factors of its own slot, of an average audit, and of the longest audit.
    slot_factors: Floats | int = 1
    mean_factor: float = 1
    max_factor: int = 1

    @property
    def lower_duties(self) -> Floats:
        return self.duties / self.mean_factor

    @property
    def slot_loads(self) -> Floats:
        """The time for its own slot, in average audits."""
        return np.asarray(self.is_host * self.slot_factors / self.mean_factor)

    @property
    def is_fast(self) -> Mask:
        return (self.max_factor / self.mean_factor + self.slot_loads) * self.duties <= DUE_SHARE

    def compute_capacities(self, queue_lengths: Integers, period: float = 1) -> Floats:
        """Return the audits per round for which each has time if a round lasts `period` lengths."""
        return np.maximum(
            0, period / self.duties - self.slot_loads - queue_lengths / BACKLOG_ROUND_COUNT
        )


def compute_period(
    devices: Devices, queue_lengths: Integers, audit_count: float, max_count: float
) -> float:
    """Return the round lengths, at least 1, that `devices` need for `audit_count` audits.

    No device runs more than `max_count`, which must exceed an even share.
    """

    def has_capacity(period: float) -> bool:
        capacities = devices.compute_capacities(queue_lengths, period)
        return bool(np.minimum(max_count, capacities).sum() >= audit_count)

    low = high = 1.0
    while not has_capacity(high):
        low, high = high, 2 * high
    for _ in range(_BISECTION_STEP_COUNT if low < high else 0):
        middle = (low + high) / 2
        low, high = (low, middle) if has_capacity(middle) else (middle, high)
    return high


def compute_idle_capacities(
    devices: Devices, queue_lengths: Integers, audit_count: float, max_count: float
) -> Floats:
    """Return the capacities by which `audit_count` audits per round are divided.

    Slow devices get none if faster ones suffice.
    """
    order = np.lexsort((devices.duties, ~devices.is_fast))
    capacities = devices.compute_capacities(queue_lengths)
    total_counts = np.minimum(max_count, capacities[order] / CAPACITY_MARGIN).cumsum()
    if total_counts[-1] < audit_count:
        period = compute_period(devices, queue_lengths, audit_count, max_count)
        return devices.compute_capacities(queue_lengths, period)
    max_duty = devices.duties[order[total_counts.searchsorted(audit_count)]]
    return np.where(devices.is_fast | (devices.duties <= max_duty), capacities, 0)


def _fill_devices(duties: Floats, loads: Floats, audit_count: float, max_share: float) -> Floats:
    """Divide `audit_count` audits so that the devices that get some all end at the same time.

    `loads` is the other work of each, in audits.
    """
    max_count = max_share * audit_count
    low, high = 0.0, float((duties * (loads + max_count)).max())
    for _ in range(2 * _BISECTION_STEP_COUNT):
        middle = (low + high) / 2
        has_capacity = np.clip(middle / duties - loads, 0, max_count).sum() >= audit_count
        low, high = (low, middle) if has_capacity else (middle, high)
    return np.clip(high / duties - loads, 0, max_count)


def divide_audits(
    devices: Devices,
    queue_lengths: tuple[Integers, Integers],
    audit_counts: tuple[float, float],
    max_share: float,
) -> tuple[Floats, Floats]:
    """Give the first audits to the fastest devices, and the repeats to the time that remains.

    Each pair has the first audits and then the repeats. The counts are per round.
    """
    loads = devices.slot_loads + queue_lengths[0] / BACKLOG_ROUND_COUNT
    first = _fill_devices(devices.duties, loads, audit_counts[0], max_share)
    loads = loads + first + queue_lengths[1] / BACKLOG_ROUND_COUNT
    repeats = _fill_devices(devices.duties, loads, audit_counts[1], max_share)
    usual_share = float(np.percentile(repeats, REPEAT_CAP_PERCENTILE)) / audit_counts[1]
    max_share = max(usual_share, MIN_REPEAT_CAP_FACTOR * max_share)
    return first, _fill_devices(devices.duties, loads, audit_counts[1], max_share)
