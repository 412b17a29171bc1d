"""How long a seal waits for an upload that keeps making progress and never completes."""

import pytest
from msgspec.structs import replace

from roundledger.planning.slow_storage import SlowStorageGuard
from roundledger.protocol.api.nodes import AggregatorReport, StripeReport
from roundledger.training.registry import build_recipe
from tests.ledger.script import POLICY, ROUND_MS, LedgerScript
from tests.support.runs import TEST_TEXT, build_test_run

STEP_MS = 10


@pytest.mark.parametrize(
    ("slow_times_ms", "first_stripe_ms", "expected_delay_ms"),
    [
        (range(0), 800, 0),
        (range(100, 500), 800, 0),
        (range(100, 500), 50, 400),
        (range(850, 950), 800, 100),
        (range(700, 900), 900, 200),
        (range(900, 5000), 800, ROUND_MS),
    ],
)
def test_a_seal_waits_only_for_the_slow_time_that_overlapped_an_upload(
    slow_times_ms, first_stripe_ms, expected_delay_ms
):
    recipe = build_recipe("synthetic", {"parameter_count": 8192}, TEST_TEXT, stripe_count=2)
    script = LedgerScript()
    round_ = script.open_round()
    script.state.manifest = build_test_run(recipe=recipe).run.manifest
    script.state.manifest = replace(script.state.manifest, policy=POLICY)
    guard = SlowStorageGuard(script.state, report_timeout_ms=200)
    for time_ms in range(0, 3 * ROUND_MS, STEP_MS):
        headers = (script.build_header(0),) if time_ms >= first_stripe_ms else ()
        stripes, is_slow = (StripeReport(0, headers, (), ()),), time_ms in slow_times_ms
        guard.add_report(AggregatorReport(0, stripes, True, 1, has_slow_writes=is_slow), time_ms)
        if not guard.find_seal_blocker(round_, time_ms) and time_ms >= round_.deadline_ms:
            break
    assert time_ms - round_.deadline_ms == expected_delay_ms


@pytest.mark.parametrize(
    ("majority_end_ms", "expected_delay_ms"),
    [(0, ROUND_MS), (5 * ROUND_MS // 2, 5 * ROUND_MS // 2), (9 * ROUND_MS, 4 * ROUND_MS)],
)
def test_a_seal_waits_longer_while_most_of_a_group_is_slow(majority_end_ms, expected_delay_ms):
    script = LedgerScript()
    round_ = script.open_round()
    script.state.manifest = replace(script.state.manifest, stripe_groups=((0, 1, 2),))
    guard = SlowStorageGuard(script.state, report_timeout_ms=200)
    for time_ms in range(0, 9 * ROUND_MS, STEP_MS):
        for index, is_slow in enumerate((time_ms <= majority_end_ms, True)):
            guard.add_report(AggregatorReport(index, (), True, 1, has_slow_writes=is_slow), time_ms)
        # The planner skips this guard while a thin round waits.
        if time_ms >= round_.deadline_ms + ROUND_MS and not guard.find_seal_blocker(
            round_, time_ms
        ):
            break
    assert time_ms - round_.deadline_ms == expected_delay_ms
