import pytest

from roundledger.protocol.schedule import Schedule, compute_rate_ppm

LINEAR = Schedule(warmup_steps=10, decay_start=100, decay_end=200, final_ppm=200_000)


@pytest.mark.parametrize(
    ("schedules", "expected_percent"),
    [
        ([Schedule()], {1: 100, 10**6: 100}),
        ([LINEAR], {1: 10, 10: 100, 100: 100, 150: 60, 200: 20, 999: 20}),
        ([Schedule(decay_start=100, final_ppm=200_000)], {100: 100, 400: 50, 10**6: 20}),
        ([LINEAR, Schedule(151, 300_000)], {150: 60, 151: 30}),
        ([LINEAR, Schedule(151, 300_000), Schedule(140, 0)], {100: 100, 140: 0, 151: 0}),
    ],
)
def test_rate_by_step(schedules, expected_percent):
    for step_number, percent in expected_percent.items():
        assert compute_rate_ppm(schedules, step_number) == 10_000 * percent


@pytest.mark.parametrize(
    "fields",
    [
        {"decay_end": 5},
        {"decay_start": 5, "decay_end": 5},
        {"warmup_steps": 6, "decay_start": 5},
        {"peak_ppm": 1, "final_ppm": 2},
    ],
)
def test_contradictory_schedule_is_rejected(fields):
    with pytest.raises(ValueError, match=r"decay_|rate"):
        Schedule(**fields)
