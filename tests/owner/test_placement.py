from unittest.mock import Mock

import pytest

from roundledger.owner.setup.placement import (
    MAX_IMBALANCE,
    choose_aggregator_count,
    choose_stripe_count,
    plan_placement,
)
from roundledger.owner.setup.settings import ClusterSettings


def test_referee_machines_run_only_referees():
    cluster = ClusterSettings(machines=("a", "b", "c"), referee_machines=(" GPU ",))
    nodes = plan_placement(cluster, stripe_count=1).nodes
    assert [node.name for node in nodes if node.host == "gpu"] == ["referee-0"]
    assert len(nodes) == 7


@pytest.mark.parametrize(
    ("machine_count", "parameter_count", "aggregator_count"),
    [(3, 1_236_000_000, 12), (5, 1_236_000_000, 15), (3, 300_000_000, 3), (12, 1_236_000_000, 12)],
)
def test_a_large_model_gets_several_processes_per_machine(
    machine_count, parameter_count, aggregator_count
):
    machines = tuple(f"m{i}.example.org" for i in range(machine_count))
    cluster = ClusterSettings(machines=machines, copy_count=3)
    recipe = Mock(parameter_count=parameter_count, stripe_count=16)
    placement = plan_placement(choose_aggregator_count(cluster, recipe), recipe.stripe_count)
    hosts = [node.host for node in placement.nodes if node.name.startswith("aggregator")]
    assert len(hosts) == aggregator_count
    assert {len({hosts[index] for index in group}) for group in placement.stripe_groups} == {3}


@pytest.mark.parametrize("machine_count", [5, 7, 12, 40])
def test_default_groups_of_five_are_on_separate_and_evenly_loaded_machines(machine_count):
    cluster = ClusterSettings(machines=tuple(f"m{i}.example.org" for i in range(machine_count)))
    stripe_count = choose_stripe_count(cluster, parameter_count := 1_236_000_000, 1)
    recipe = Mock(parameter_count=parameter_count, stripe_count=stripe_count)
    placement = plan_placement(choose_aggregator_count(cluster, recipe), stripe_count)
    hosts = [node.host for node in placement.nodes if node.name.startswith("aggregator")]
    groups = [{hosts[index] for index in group} for group in placement.stripe_groups]
    assert set(map(len, groups)) == {5}
    max_copy_count = max(sum(host in group for group in groups) for host in cluster.machines)
    assert max_copy_count <= MAX_IMBALANCE * 5 * stripe_count / machine_count


@pytest.mark.parametrize(
    ("machine_count", "parameter_count", "requested_count", "stripe_count"),
    [
        (3, 1_236_000_000, 1, 16),
        (5, 1_236_000_000, 1, 16),
        (40, 1_236_000_000, 1, 22),
        (12, 135_000_000, 1, 7),
        (12, 135_000_000, 6, 6),
        (5, 3_000_000, 1, 1),
    ],
)
def test_stripes_load_the_given_machines_evenly(
    machine_count, parameter_count, requested_count, stripe_count
):
    machines = tuple(f"m{index}" for index in range(machine_count))
    cluster = ClusterSettings(machines=machines, copy_count=3)
    assert choose_stripe_count(cluster, parameter_count, requested_count) == stripe_count
