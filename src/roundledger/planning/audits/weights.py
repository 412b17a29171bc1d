"""Each auditor's idle capacity, from the time that it takes for one execution."""

from collections.abc import Mapping
from typing import NamedTuple

from roundledger.protocol.identifiers import ParticipantIndex

# A key that cannot finish its slot and one audit in this share of a round is slow. It gets no
# weight while the faster keys have this multiple of the needed capacity.
DUE_SHARE = 0.85
CAPACITY_MARGIN = 1.25
# A key's queue is paid off over this many rounds, which evens out the queues of a busy fleet.
BACKLOG_ROUND_COUNT = 4
_BISECTION_STEP_COUNT = 12


class Device(NamedTuple):
    # The time for one execution, in round lengths.
    duty: float
    is_host: bool
    queue_length: int = 0

    @property
    def is_fast(self) -> bool:
        return (1 + self.is_host) * self.duty <= DUE_SHARE

    def compute_capacity(self, period: float) -> float:
        """Return the audits per round for which it has time if a round lasts `period` lengths."""
        return max(0, period / self.duty - self.is_host - self.queue_length / BACKLOG_ROUND_COUNT)


def compute_period(devices: list[Device], audit_count: float, max_count: float) -> float:
    """Return the round lengths, at least 1, that `devices` need for `audit_count` audits.

    No device runs more than `max_count`, which must exceed an even share.
    """

    def has_capacity(period: float) -> bool:
        return sum(min(max_count, item.compute_capacity(period)) for item in devices) >= audit_count

    low = high = 1.0
    while not has_capacity(high):
        low, high = high, 2 * high
    for _ in range(_BISECTION_STEP_COUNT if low < high else 0):
        middle = (low + high) / 2
        low, high = (low, middle) if has_capacity(middle) else (middle, high)
    return high


def compute_capacities(
    devices: Mapping[ParticipantIndex, Device], audit_count: float, max_count: float
) -> dict[ParticipantIndex, float]:
    """Return, by auditor, the idle capacity by which `audit_count` audits per round are divided."""
    capacities, total_count, max_duty = dict.fromkeys(devices, 0.0), 0.0, 0.0
    for index, device in sorted(devices.items(), key=lambda item: (not item[1].is_fast, item[1])):
        if total_count < audit_count:
            max_duty = device.duty
        elif not device.is_fast and device.duty > max_duty:
            break
        capacities[index] = device.compute_capacity(1)
        total_count += min(max_count, capacities[index] / CAPACITY_MARGIN)
    if total_count >= audit_count:
        return capacities
    period = compute_period(list(devices.values()), audit_count, max_count)
    return {index: item.compute_capacity(period) for index, item in devices.items()}
