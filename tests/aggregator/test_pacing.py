"""When the bulk work of a large model runs."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms
from roundledger.ledger.state import create_state
from roundledger.protocol.api.participation import MAX_ATTACHED_PARAMETER_COUNT
from roundledger.protocol.manifest import Policy
from roundledger.server.aggregator.pacing import QUIET_INTERVAL_MS, BulkPacer
from roundledger.server.aggregator.stripe import Stripe
from tests.aggregator.cluster import SETTINGS, run_simulated
from tests.support.runs import build_test_run

STEP_MS = 100


def create_pacer(parameter_count, amended_round_ms=None, is_overloaded=bool):
    state, start_ms = create_state(build_test_run(Policy()).run), get_monotonic_ms()
    recipe = replace(state.manifest.recipe, stripe_bounds=(0, parameter_count))
    state.manifest = replace(state.manifest, recipe=recipe)
    ledger = SimpleNamespace(state=state, round_closed_ms=start_ms)
    pacer = BulkPacer(ledger, [Stripe(state.manifest, SETTINGS, 0, 1)], 2, is_overloaded)
    state.amended_policy = replace(state.policy, round_ms=amended_round_ms or state.policy.round_ms)
    return pacer


async def list_step_times_ms(parameter_count, urgent_ms, amended_round_ms=None):
    """Return when two bulk steps start, after a seal and a derivation of `urgent_ms`."""
    pacer, start_ms = create_pacer(parameter_count, amended_round_ms), get_monotonic_ms()

    async def derive_delta():
        with pacer.prioritize_delta():
            await asyncio.sleep(urgent_ms / 1000)

    async def run_step():
        async with pacer.schedule_bulk_step():
            time_ms = get_monotonic_ms() - start_ms
            await asyncio.sleep(STEP_MS / 1000)
        return time_ms

    return (await asyncio.gather(derive_delta(), run_step(), run_step()))[1:]


@pytest.mark.parametrize(
    ("urgent_ms", "expected_ms"), [(3_200, 3_200 + QUIET_INTERVAL_MS), (60_000, 18_000)]
)
@run_simulated
async def test_steps_take_turns_after_the_delta_or_a_fifth_of_a_round(urgent_ms, expected_ms):
    times_ms = await list_step_times_ms(2 * MAX_ATTACHED_PARAMETER_COUNT, urgent_ms)
    assert times_ms == [expected_ms, expected_ms + STEP_MS]


@run_simulated
async def test_steps_of_a_small_model_never_wait():
    assert await list_step_times_ms(MAX_ATTACHED_PARAMETER_COUNT, 3_200) == [0, 0]


@run_simulated
async def test_the_longest_delay_follows_an_amended_round_length():
    times_ms = await list_step_times_ms(2 * MAX_ATTACHED_PARAMETER_COUNT, 60_000, 10_000)
    assert times_ms == [2_000, 2_000 + STEP_MS]


@pytest.mark.parametrize(
    ("step_ms", "overload_end_ms", "expected_ms"),
    [(20_000, 50_000, 20_000), (40_000, 50_000, 50_000), (40_000, 10**6, 180_000)],
)
@run_simulated
async def test_steps_pause_while_uploads_wait_except_early_in_a_round(
    step_ms, overload_end_ms, expected_ms
):
    start_ms = get_monotonic_ms()
    pacer = create_pacer(
        2 * MAX_ATTACHED_PARAMETER_COUNT,
        None,
        lambda: get_monotonic_ms() < start_ms + overload_end_ms,
    )
    await asyncio.sleep(step_ms / 1000)
    await pacer.wait_for_distribution()
    assert get_monotonic_ms() - start_ms == expected_ms


@run_simulated
async def test_a_long_derivation_delays_steps_to_its_end_and_a_replay_for_a_fifth_of_a_round():
    pacer, start_ms = create_pacer(2 * MAX_ATTACHED_PARAMETER_COUNT), get_monotonic_ms()

    async def derive_result():
        with pacer.prioritize_result():
            await asyncio.sleep(25)

    async def measure_wait_ms(wait):
        await wait
        return get_monotonic_ms() - start_ms

    waits = derive_result(), pacer.wait_for_distribution(), pacer.wait_for_results()
    times_ms = await asyncio.gather(*map(measure_wait_ms, waits))
    assert times_ms == pytest.approx([25_000, 25_000, 18_000], abs=100)
