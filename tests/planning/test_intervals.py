"""How the spacing of entries, and the timeouts, follow the size of the fleet."""

from types import SimpleNamespace

import pytest

from roundledger.planning.intervals import (
    compute_batching_ms,
    compute_entry_spacing_ms,
    scale_timeout_ms,
)


def build_state(host_count, round_ms, seal_when_complete=False):
    policy = SimpleNamespace(
        round_ms=round_ms, start_host_count=host_count, seal_when_complete=seal_when_complete
    )
    manifest = SimpleNamespace(policy=policy, aggregator_count=3)
    return SimpleNamespace(manifest=manifest, policy=policy, active_hosts=range(host_count))


@pytest.mark.parametrize(
    ("state", "expected_batching_ms", "expected_timeout_ms"),
    [
        (build_state(600, 5_000), 50, 250),
        (build_state(600, 90_000), 900, 1_000),
        (build_state(8, 90_000), 60, 250),
        (build_state(6_000, 5_000), 250, 500),
        (build_state(6_000, 1_000), 50, 500),
        (build_state(60_000, 90_000), 900, 1_000),
        (build_state(6_000, 5_000, seal_when_complete=True), 0, 500),
    ],
)
def test_intervals_grow_with_the_fleet(state, expected_batching_ms, expected_timeout_ms):
    assert compute_batching_ms(state) == expected_batching_ms
    assert scale_timeout_ms(state.manifest, 250) == expected_timeout_ms


@pytest.mark.parametrize(
    ("state", "expected_ms"),
    [
        (build_state(600, 5_000), 50),
        (build_state(600, 5_000, seal_when_complete=True), 120),
        (build_state(600, 1_000, seal_when_complete=True), 50),
        (build_state(6_000, 60_000, seal_when_complete=True), 250),
    ],
)
def test_entries_are_spaced_in_rounds_that_seal_when_complete(state, expected_ms):
    assert compute_entry_spacing_ms(state) == expected_ms
