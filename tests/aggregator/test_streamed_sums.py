"""The work of a large stripe between a conviction and its new results."""

import asyncio
from functools import partial

import pytest

from roundledger.ledger.audits import hooks
from roundledger.protocol import entries
from roundledger.protocol.evidence import SlotResult, Verdict
from roundledger.protocol.recipe import OptimizerSpec
from roundledger.server.aggregator import sizes
from roundledger.server.aggregator.derive.round_sums import RoundSums
from roundledger.server.aggregator.store.stripe_store import StripeStore
from roundledger.server.aggregator.store.sums import SumStore
from roundledger.training.aggregation import StateDraft, StripeSum
from roundledger.training.registry import build_recipe
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_selective_rollback import (
    SELECTIVE,
    commit_sealed_rounds,
    sum_rounds_again,
)
from tests.aggregator.test_step_in_place import get_member, record_calls, run_derived_rounds
from tests.simulation.loop import wait_until

HOST_COUNT = 12


@pytest.fixture(autouse=True)
def store_sums_and_skip_audits(monkeypatch):
    """The scripted replica makes no draws, which a version 2 round would await."""
    monkeypatch.setattr(hooks, "find_audit_blocker", lambda *_, **__: None)
    monkeypatch.setattr(sizes, "MIN_UPDATES_PER_SUM_RATIO", 0)


async def start_cluster(**options):
    cluster = await Cluster(HOST_COUNT, policy=SELECTIVE, cache_bytes=1, **options).start()
    await run_derived_rounds(cluster, 1, is_finalized=True)
    return cluster


def record_arrays(monkeypatch):
    sums, initialize = [], StripeSum.__init__

    def record_sum(stripe_sum, *arguments, **options):
        sums.append(stripe_sum)
        initialize(stripe_sum, *arguments, **options)

    monkeypatch.setattr(StripeSum, "__init__", record_sum)
    return sums


@pytest.mark.parametrize("parameter_count", [64, 50_000])
@run_simulated
async def test_no_sum_is_allocated_or_written_before_the_results(monkeypatch, parameter_count):
    cluster = await start_cluster(parameter_count=parameter_count, archive=create_archive())
    await run_derived_rounds(cluster, 4)
    sums, writes = record_arrays(monkeypatch), record_calls(monkeypatch, SumStore, "write_sum")
    await sum_rounds_again(cluster)
    assert (sums, writes) == ([], [])
    await commit_sealed_rounds(cluster)
    await cluster.run_rounds(1)


@run_simulated
async def test_a_sum_that_is_only_in_memory_is_not_added_again(monkeypatch):
    cluster = await start_cluster(archive=create_archive())
    await run_derived_rounds(cluster, 2)
    monkeypatch.setattr(RoundSums, "_select_unstored_commit", lambda _: None)
    await run_derived_rounds(cluster, 1)
    assert 4 not in get_member(cluster).states.sums.seal_indexes
    sums = record_arrays(monkeypatch)
    await sum_rounds_again(cluster)
    assert not sums
    await commit_sealed_rounds(cluster)


@pytest.mark.parametrize(("error_feedback", "expected_counts"), [(False, (3, 2)), (True, (0, 5))])
@run_simulated
async def test_final_rounds_are_replayed_without_steps_unless_they_have_residuals(
    monkeypatch, error_feedback, expected_counts
):
    optimizer = OptimizerSpec(error_feedback=error_feedback)
    monkeypatch.setattr(
        "tests.aggregator.cluster.build_recipe", partial(build_recipe, optimizer=optimizer)
    )
    cluster = await start_cluster(archive=create_archive(), stripe_groups=((0,),))
    get_member(cluster).states._is_snapshot_due = lambda: False
    await run_derived_rounds(cluster, 3)
    await cluster.finalize_rounds()
    await run_derived_rounds(cluster, 2)
    steps = record_calls(monkeypatch, StateDraft, "start_part_steps")
    replays = record_calls(monkeypatch, StateDraft, "start_moment_updates")
    await sum_rounds_again(cluster)
    assert (len(replays), len(steps)) == expected_counts
    await cluster.close_round()
    await cluster.close_round()


@run_simulated
async def test_rounds_that_are_final_at_their_new_commit_are_not_added_again(monkeypatch):
    cluster = await start_cluster(archive=create_archive(), archive_sums=True, retention_rounds=9)
    await run_derived_rounds(cluster, 3)
    await asyncio.sleep(5)
    additions = record_calls(monkeypatch, StripeStore, "compute_sum")
    monkeypatch.setattr(RoundSums, "_select_unstored_commit", lambda _: None)
    await sum_rounds_again(cluster)
    await commit_sealed_rounds(cluster)
    for round_ in cluster.state.rounds.values():
        [struck] = round_.struck.values()
        result = SlotResult(struck.header.update_digest, struck.header.trace_commitment)
        cluster.replica.apply(entries.RecordVerdict(Verdict(struck.signed_header, (), result)))
    await cluster.finalize_rounds()
    await asyncio.sleep(5)
    for index in cluster.indexes:
        store = get_member(cluster, index).store
        for number in 2, 3, 4:
            assert await store.backups.is_intact(await store.load_commit(number))
    assert not additions


@run_simulated
async def test_a_second_conviction_subtracts_both_updates_from_the_first_sum(monkeypatch):
    cluster = await start_cluster(archive=create_archive())
    await run_derived_rounds(cluster, 3)
    sums = record_arrays(monkeypatch)
    await sum_rounds_again(cluster)
    cluster.replica.convict_participant(1)
    for round_ in cluster.state.open_rounds:
        cluster.replica.apply(entries.Seal(round_.open_index))
    await asyncio.sleep(1)
    await wait_until(lambda: len(get_member(cluster).deriver.list_seal_results()) == 3)
    assert not sums
    await commit_sealed_rounds(cluster)


@pytest.mark.parametrize("damaged_part", ["sum", "struck update"])
@run_simulated
async def test_a_damaged_input_is_replaced_by_the_updates(damaged_part):
    cluster = await start_cluster(archive=create_archive())
    await run_derived_rounds(cluster, 3)
    member = get_member(cluster)
    if damaged_part == "sum":
        for name in cluster.list_files(0, "sums/"):
            cluster.disks[0].delete_file(name)
    else:
        digest = cluster.state.rounds[2].contributions[0].header.update_digest
        member.store.rounds.discard(2, [digest])
        cluster.network.block(["aggregator-0"], ["aggregator-1", "aggregator-2", "referee-0"])
    await sum_rounds_again(cluster)
    await commit_sealed_rounds(cluster)
