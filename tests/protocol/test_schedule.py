import pytest
from msgspec.structs import asdict, replace

from roundledger.ledger.order_effects import check_new_order
from roundledger.ledger.state import RejectedCommandError, create_state
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import AmendSchedule, Order
from roundledger.protocol.recipe import OptimizerSpec, RecipeV2
from roundledger.protocol.schedule import Schedule, compute_rate_ppm
from roundledger.protocol.signatures import Signed
from roundledger.training.aggregation import scale_rates
from roundledger.training.registry import build_recipe
from tests.support.runs import build_test_run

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


def test_raised_rate_equals_that_of_a_smaller_shift_and_stays_at_most_one():
    recipe = build_recipe("synthetic", optimizer=OptimizerSpec(rate_shift=2), text=b"text")
    raised = recipe.append_schedules([Schedule(peak_ppm=4_000_000)])
    assert scale_rates(raised, 1) == scale_rates(replace(recipe, optimizer=OptimizerSpec(0)), 1)

    too_high = Schedule(peak_ppm=4_000_001)
    state = create_state(build_test_run(PolicyV2(), recipe=recipe, text=b"text").run)
    with pytest.raises(RejectedCommandError, match="the peak rate is at most 4"):
        check_new_order(state, Signed(Order(1, AmendSchedule(too_high)), bytes(64)))
    with pytest.raises(ValueError, match="the peak rate is at most 4"):
        RecipeV2(**asdict(recipe) | {"schedules": (too_high,)})
