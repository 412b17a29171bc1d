"""The schedule of the outer optimizer's learning rate. A step is a round that has an update."""

from collections.abc import Sequence
from math import isqrt
from typing import Annotated

import msgspec

from roundledger.protocol.encoding import Positive, Record, Unsigned

FULL_RATE_PPM = 1_000_000
RatePpm = Annotated[int, msgspec.Meta(ge=0, le=FULL_RATE_PPM)]
# A schedule can raise the signed rate by this factor. Releases before 0.4.0 decode none above 1.
MAX_RATE_FACTOR = 16
FactorPpm = Annotated[int, msgspec.Meta(ge=0, le=MAX_RATE_FACTOR * FULL_RATE_PPM)]


class Schedule(Record, frozen=True):
    """A linear warm-up, a constant rate and a decay, as a multiple of 2 ** -rate_shift."""

    # It applies from this step on, until an amendment with a later one.
    first_step: Positive = 1
    peak_ppm: FactorPpm = FULL_RATE_PPM
    warmup_steps: Unsigned = 0
    # Without `decay_end`, the rate then falls with the inverse square root of the step number.
    decay_start: Positive | None = None
    # The rate falls linearly to `final_ppm` at this step, and stays there.
    decay_end: Positive | None = None
    final_ppm: FactorPpm = 0

    def __post_init__(self) -> None:
        if self.decay_end and not (self.decay_start and self.decay_start < self.decay_end):
            raise ValueError(
                f"decay_end={self.decay_end} must be after decay_start={self.decay_start}"
            )
        if self.decay_start and self.decay_start < self.warmup_steps:
            raise ValueError(
                f"decay_start={self.decay_start} is within the warm-up of {self.warmup_steps}"
            )
        if self.final_ppm > self.peak_ppm:
            raise ValueError("the final rate must not exceed the peak rate")

    def check_peak(self, rate_shift: int) -> None:
        """The optimizer's arithmetic is exact up to a learning rate of 1."""
        if self.peak_ppm > FULL_RATE_PPM << rate_shift:
            raise ValueError(
                f"with rate_shift={rate_shift}, the peak rate is at most {1 << rate_shift}"
            )

    def compute_rate_ppm(self, step_number: int) -> int:
        peak, final, start, end = self.peak_ppm, self.final_ppm, self.decay_start, self.decay_end
        if step_number < self.warmup_steps:
            return peak * step_number // self.warmup_steps
        if start is None or step_number <= start:
            return peak
        if end is None:
            return max(final, isqrt(peak * peak * start // step_number))
        return final + (peak - final) * max(end - step_number, 0) // (end - start)


def compute_rate_ppm(schedules: Sequence[Schedule], step_number: int) -> int:
    """Return the rate of a step under the latest of `schedules` that has begun."""
    current = [schedule for schedule in schedules if schedule.first_step <= step_number][-1]
    return current.compute_rate_ppm(step_number)
