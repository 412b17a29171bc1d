"""Deltas that travel with the duties, and the downloads that replace them."""

from collections import Counter

import pytest

from roundledger.protocol.api.participation import MAX_ATTACHED_PARAMETER_COUNT
from roundledger.server.replica.api.attached_deltas import AttachedDeltas
from roundledger.training.registry import build_recipe
from tests.client.scenarios import (
    assert_final_lineage,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.simulation.cluster import format_participant_name
from tests.support.runs import TEST_TEXT

ROUND_COUNT = 4
STRIPE_COUNT = 2
DELTA_COUNT = (ROUND_COUNT - 1) * STRIPE_COUNT


def count_deltas(parameter_count=MAX_ATTACHED_PARAMETER_COUNT, blocked_aggregator_count=0):
    """Return how many deltas one host received attached to its duties, and as downloads."""
    settings = {"parameter_count": parameter_count}
    recipe = build_recipe("synthetic", settings, TEST_TEXT, stripe_count=STRIPE_COUNT)
    cluster = create_cluster(recipe=recipe, last_round=ROUND_COUNT, start_host_count=1)
    counts = Counter()

    def observe_call(source, target, endpoint, request, reply):
        if source == format_participant_name(0):
            counts["attached"] += len(getattr(reply, "deltas", ()))
            counts[endpoint.name] += 1

    async def run_scenario():
        manifest = cluster.run.manifest
        blocked_names = manifest.list_group_names(0)[:blocked_aggregator_count]
        cluster.network.observe_call = observe_call
        receive_request = cluster.network.receive_request

        def drop_replica_reads(future, source, target, endpoint, data):
            if not (source in manifest.list_replica_names() and target in blocked_names):
                receive_request(future, source, target, endpoint, data)

        cluster.network.receive_request = drop_replica_reads
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        await wait_for_completion(cluster)

    cluster.loop.run(run_scenario())
    assert_final_lineage(cluster, [[0]] * ROUND_COUNT)
    return counts["attached"], counts["get_delta"]


@pytest.mark.parametrize("blocked_aggregator_count", [0, 2])
def test_each_small_delta_is_attached_once(blocked_aggregator_count):
    assert count_deltas(blocked_aggregator_count=blocked_aggregator_count) == (DELTA_COUNT, 0)


def test_large_deltas_are_downloaded():
    assert count_deltas(parameter_count=MAX_ATTACHED_PARAMETER_COUNT + 1) == (0, DELTA_COUNT)


def test_deltas_are_downloaded_if_no_aggregator_answers_the_replica():
    assert count_deltas(blocked_aggregator_count=3) == (0, DELTA_COUNT)


def test_damaged_attached_deltas_are_downloaded(monkeypatch):
    fetch_delta = AttachedDeltas._fetch_delta

    async def fetch_damaged_delta(*arguments):
        return memoryview(bytes(await fetch_delta(*arguments))[::-1])

    monkeypatch.setattr(AttachedDeltas, "_fetch_delta", fetch_damaged_delta)
    assert count_deltas() == (DELTA_COUNT, DELTA_COUNT)
