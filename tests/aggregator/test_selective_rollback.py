"""Rounds that are summed again, on bases that are no longer their parents."""

import asyncio

import pytest
from msgspec.structs import asdict

from roundledger.harness.behaviors import Equivocate
from roundledger.protocol import entries
from roundledger.protocol.api.stripes import GET_STRUCK_UPDATE, ObjectRead
from roundledger.protocol.digests import hash_object
from roundledger.protocol.manifest import PolicyV2, Rederivation
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.replies import NotFoundError
from roundledger.server.aggregator.repair import final_rounds
from roundledger.storage.disk import StorageError
from roundledger.training.aggregation import StripeSum
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.client.scenarios import build_decoder_recipe, create_cluster, wait_for_completion
from tests.ledger.script import POLICY
from tests.simulation.loop import wait_until

SELECTIVE = PolicyV2(**asdict(POLICY), rederivation=Rederivation.SELECTIVE)


async def sum_rounds_again(cluster):
    cluster.replica.convict_participant(0)
    round_count = len(cluster.state.open_rounds)
    for round_ in cluster.state.open_rounds:
        cluster.replica.apply(entries.Seal(round_.open_index))
    reports = cluster.replica.list_stripe_reports
    await wait_until(lambda: all(len(item.seal_results) == round_count for item in reports(0)))


async def commit_sealed_rounds(cluster):
    while cluster.state.sealed_rounds:
        await cluster.close_round(vote_count=3)


@pytest.mark.parametrize("cache_bytes", [1, 2**20])
@run_simulated
async def test_consecutive_rounds_are_summed_again_in_one_step_by_subtraction(
    cache_bytes, monkeypatch
):
    cluster = await Cluster(12, policy=SELECTIVE, cache_bytes=cache_bytes).start()
    await cluster.run_rounds(4)
    await asyncio.sleep(1)
    cluster.restart_nodes()
    await cluster.wait_until_ready()
    added = []
    with monkeypatch.context() as patch:
        patch.setattr(StripeSum, "add_payloads", lambda _, payloads: added.extend(payloads))
        await sum_rounds_again(cluster)
    assert not added
    await commit_sealed_rounds(cluster)
    await cluster.run_rounds(1)
    for commit in cluster.state.rollbacks[0].abandoned:
        await cluster.check_objects(0, commit)


@pytest.mark.parametrize("wiped_indexes", [(0,), (0, 1, 2)])
@run_simulated
async def test_struck_updates_are_served_and_restored(wiped_indexes):
    cluster = await Cluster(policy=SELECTIVE, archive=create_archive()).start()
    await cluster.run_rounds(2)
    await sum_rounds_again(cluster)
    await commit_sealed_rounds(cluster)
    await asyncio.sleep(1)
    cluster.restart_nodes(wiped_indexes)
    await cluster.wait_until_ready()
    await wait_until(
        lambda: len(cluster.nodes[0].members[0].build_report(()).held_seal_indexes) > 1
    )
    for number, round_ in cluster.state.rounds.items():
        [digest] = [item.header.update_digest for item in round_.struck.values()]
        reply = await cluster.call(0, GET_STRUCK_UPDATE, ObjectRead(0, number, digest))
        assert reply.data == cluster.payloads[digest][0]
        kept_digest = round_.contributions[1].header.update_digest
        with pytest.raises(NotFoundError):
            await cluster.call(0, GET_STRUCK_UPDATE, ObjectRead(0, number, kept_digest))


def test_a_member_that_is_replaced_after_finality_copies_the_struck_updates():
    cluster = create_cluster(
        recipe=build_decoder_recipe(stripe_count=2),
        policy_type=PolicyV2,
        rederivation=Rederivation.SELECTIVE,
        start_host_count=2,
        last_round=2,
    )

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1, behaviors=[Equivocate(first_round=2)])
        await wait_for_completion(cluster)
        await asyncio.sleep(1)
        cluster.kill_process("aggregator-0")
        cluster.disks["aggregator-0"].wipe()
        cluster.start_node("aggregator-0")
        [struck] = cluster.observer.final_rounds[0].struck
        digest, session = struck.header.body.update_digest, cluster.create_session("reader")
        session.retry_timeout_ms = 10_000
        reads = [ObjectRead(index, 1, digest) for index in range(2)]
        replies = [await session.call(["aggregator-0"], GET_STRUCK_UPDATE, item) for item in reads]
        assert compute_merkle_root([hash_object(reply.data) for reply in replies]) == digest

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("lost_part", ["struck update", "abandoned delta"])
def test_a_member_that_finalized_a_round_without_a_part_fetches_it_later(lost_part, monkeypatch):
    cluster = create_cluster(
        policy_type=PolicyV2, rederivation=Rederivation.SELECTIVE, start_host_count=2, last_round=2
    )
    collect_result, complete_results = final_rounds.collect_result, {}

    async def lose_part_once(store, peers, commit):
        result = await collect_result(store, peers, commit)
        if complete_results or commit.round_number != 1:
            return result
        complete_results[store] = result
        if lost_part == "struck update":
            return type(result)(result.deltas, {})
        return type(result)(
            {commit.result.delta: result.deltas[commit.result.delta]}, result.struck
        )

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1, behaviors=[Equivocate(first_round=2)])
        await wait_for_completion(cluster)
        await wait_until(lambda: complete_results)
        [(store, expected)] = complete_results.items()
        assert expected.struck and len(expected.deltas) == 2
        await asyncio.sleep(store.stripe.settings.scrub_interval_ms / 1000 + 1)
        stored = await store.history.read_result(1)
        assert (stored.deltas.keys(), stored.struck.keys()) == (
            expected.deltas.keys(),
            expected.struck.keys(),
        )

    monkeypatch.setattr(final_rounds, "collect_result", lose_part_once)
    cluster.loop.run(run_scenario())


@run_simulated
async def test_a_passing_disk_error_drops_no_abandoned_delta():
    cluster = await Cluster(stripe_groups=((0,),), policy=SELECTIVE).start()
    await cluster.run_rounds(1)
    abandoned, store = cluster.state.head_commit, cluster.nodes[0].members[0].store
    await sum_rounds_again(cluster)
    await cluster.close_round()
    await store.ledger.synchronize()
    load_delta = store.load_delta

    async def fail_for_abandoned_delta(round_number, digest):
        if digest == abandoned.results[0].delta:
            raise StorageError("Too many open files")
        return await load_delta(round_number, digest)

    store.load_delta = fail_for_abandoned_delta
    with pytest.raises(StorageError):
        await final_rounds.collect_result(
            store, cluster.nodes[0].members[0].peers, await store.load_commit(1)
        )
    with pytest.raises(NotFoundError):
        await cluster.call(0, GET_STRUCK_UPDATE, ObjectRead(0, 0, bytes(32)))
