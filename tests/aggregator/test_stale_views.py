"""A member whose ledger state lags behind a rollback or a pardon."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.ledger.admission import Admission
from roundledger.protocol.api.stripes import (
    GET_DATASET_CHUNK,
    GET_UPDATES,
    DatasetRead,
    UpdatesRead,
)
from roundledger.protocol.contributions import Slot
from roundledger.protocol.orders import Pardon
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.server.aggregator.ingest import decisions
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_selective_rollback import SELECTIVE
from tests.ledger.script import POLICY
from tests.simulation.loop import wait_until


@run_simulated
async def test_repair_copies_no_updates_of_another_commit_with_the_same_sum():
    cluster = await Cluster().start()
    await cluster.run_rounds(1)

    async def commit_second_round(payloads):
        round_ = cluster.state.open_round or cluster.replica.open_round()
        for host_index, item in enumerate(payloads, 1):
            await cluster.submit_uploads(cluster.build_uploads(host_index, payloads=item))
        await wait_until(lambda: len(round_.contributions) == len(payloads))
        await cluster.close_round()

    payloads = list(cluster.payloads.values())[:3]
    await commit_second_round(payloads)
    abandoned = cluster.state.head_commit
    await asyncio.sleep(1)
    # The repair of round 2 asks this member first.
    cluster.network.partition(["aggregator-1"], ["replica-0"])
    cluster.nodes[1].is_ready = lambda: False
    cluster.replica.convict_participant(0)
    await cluster.run_rounds(1)
    await commit_second_round(payloads[::-1])
    await cluster.finalize_rounds()
    assert cluster.state.final_commit.results[0].aggregate == abandoned.results[0].aggregate

    cluster.crash_node(0)
    cluster.disks[0].wipe()
    cluster.start_node(0)
    await asyncio.sleep(10)
    await cluster.check_updates(0, 2)


@run_simulated
async def test_no_path_serves_two_contents_although_two_commits_have_one_sum():
    cluster, contents = await Cluster().start(), []
    await cluster.run_rounds(1)
    payloads = list(cluster.payloads.values())[:3]
    for ordered in payloads, payloads[::-1]:
        if contents:
            cluster.replica.convict_participant(0)
            await cluster.run_rounds(1)
        round_ = cluster.state.open_round or cluster.replica.open_round()
        for host_index, item in enumerate(ordered, 1):
            await cluster.submit_uploads(cluster.build_uploads(host_index, payloads=item))
        await wait_until(lambda round_=round_: len(round_.contributions) == len(payloads))
        await cluster.close_round(vote_count=3)
        commit = cluster.state.head_commit
        request = UpdatesRead(0, 2, commit.results[0].aggregate)
        with pytest.raises(UnavailableError, match=f"seal_index={commit.seal_index}"):
            await cluster.call(0, GET_UPDATES, request)
        reply = await cluster.call(0, GET_UPDATES, replace(request, seal_index=commit.seal_index))
        contents.append(bytes(reply.data))
    assert contents[0] != contents[1]
    await cluster.finalize_rounds()
    assert (await cluster.call(0, GET_UPDATES, request)).data == contents[1]


@run_simulated
async def test_only_final_updates_may_be_cached():
    cluster = await Cluster().start()
    await cluster.run_rounds(1)
    commit = cluster.state.head_commit
    request = UpdatesRead(0, 1, commit.results[0].aggregate, commit.seal_index)
    assert not (await cluster.call(0, GET_UPDATES, request)).is_permanent
    await cluster.finalize_rounds()
    await cluster.wait_for_history()
    assert (await cluster.call(0, GET_UPDATES, request)).is_permanent


@pytest.mark.parametrize("format_version", [1, 2])
@run_simulated
async def test_chunks_that_a_takedown_can_remove_may_not_be_cached(format_version):
    cluster = await Cluster(policy={1: POLICY, 2: SELECTIVE}[format_version]).start()
    reply = await cluster.call(0, GET_DATASET_CHUNK, DatasetRead(cluster.recipe.dataset.root, 0))
    assert reply.is_permanent == (format_version == 1)


@run_simulated
async def test_a_lagging_member_does_not_call_a_pardoned_executor_convicted():
    cluster = await Cluster(policy=SELECTIVE).start()
    cluster.replica.convict_participant(0)
    await asyncio.sleep(1)
    cluster.network.partition(["aggregator-2"], ["replica-0"])
    cluster.replica.apply_order(Pardon((0,)))
    cluster.replica.open_round()
    [upload] = cluster.build_uploads(0)
    assert await cluster.send_upload(0, upload, wait_ms=1_000) == "accepted"
    with pytest.raises(UnavailableError):
        await cluster.send_upload(2, upload)


@run_simulated
async def test_a_lagging_member_does_not_refuse_a_pardoned_substitute_for_good(monkeypatch):
    cluster = await Cluster(policy=SELECTIVE).start()
    slot = Slot(1, cluster.replica.open_round().base_digest, 1)
    [upload] = cluster.build_uploads(0, slot=slot)
    await asyncio.sleep(1)
    cluster.network.partition(["aggregator-2"], ["replica-0"])
    # What a state says in which the slot still holds the substitute's fake.
    monkeypatch.setattr(decisions, "judge_upload", lambda *_: Admission.EQUIVOCATION)
    cluster.replica.convict_participant(0)
    cluster.replica.apply_order(Pardon((0,)))
    with pytest.raises(UnavailableError):
        await cluster.send_upload(2, upload)
    with pytest.raises(InvalidRequestError):
        await cluster.send_upload(0, upload)


@pytest.mark.parametrize("has_payload", [False, True])
@run_simulated
async def test_a_lagging_member_does_not_call_an_accepted_upload_stored(has_payload):
    cluster = await Cluster().start()
    cluster.replica.open_round()
    [upload] = cluster.build_uploads(0)
    await asyncio.sleep(1)
    peer_names = [] if has_payload else ["aggregator-0", "aggregator-1"]
    cluster.network.partition(["aggregator-2"], ["replica-0"])
    cluster.network.block(peer_names, ["aggregator-2"])
    assert await cluster.send_upload(0, upload, wait_ms=1_000) == "accepted"
    cluster.network.heal()
    cluster.network.partition(["aggregator-2"], ["replica-0"])
    with pytest.raises(UnavailableError):
        await cluster.send_upload(2, upload)


@run_simulated
async def test_a_lagging_member_does_not_call_an_accepted_upload_superseded(monkeypatch):
    cluster = await Cluster().start()
    cluster.replica.open_round()
    [upload] = cluster.build_uploads(0)
    await asyncio.sleep(1)
    cluster.network.partition(["aggregator-2"], ["replica-0"])
    assert await cluster.send_upload(0, upload, wait_ms=1_000) == "accepted"
    # What a state says in which the slot still holds a convicted substitute's update.
    monkeypatch.setattr(decisions, "judge_upload", lambda *_: Admission.SLOT_FILLED)
    with pytest.raises(UnavailableError):
        await cluster.send_upload(2, upload)


@run_simulated
async def test_a_member_that_could_miss_a_takedown_serves_no_chunk():
    cluster = await Cluster(policy=SELECTIVE).start()
    cluster.isolate_node(0)
    await asyncio.sleep(5)
    with pytest.raises(UnavailableError):
        await cluster.call(0, GET_DATASET_CHUNK, DatasetRead(cluster.recipe.dataset.root, 0))
