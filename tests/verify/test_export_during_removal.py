"""`export` never calls a run not valid because a server lacks a chunk of its dataset."""

import asyncio

import pytest

from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.api.stripes import GET_DATASET_CHUNK
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.orders import ExcludeData, Order, RemoveData
from roundledger.protocol.replies import NotFoundError, UnavailableError
from roundledger.protocol.takedowns import ChunkRange, RemovedChunks, RoundReaders
from roundledger.training.dataset import count_chunks, hash_chunk
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.client.scenarios import (
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)


def export_with_interception(path, intercept_chunk_request):
    """Export a finished run. The coroutine function gets the cluster before each chunk's read."""
    cluster = create_cluster(
        recipe=build_decoder_recipe(), policy_type=PolicyV2, start_host_count=1, last_round=1
    )

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        await wait_for_completion(cluster)
        session = cluster.create_session("user")
        call = session.call

        async def intercept_call(names, endpoint, *arguments, **options):
            if endpoint is GET_DATASET_CHUNK:
                await intercept_chunk_request(cluster)
            return await call(names, endpoint, *arguments, **options)

        session.call = intercept_call
        return await export_run(session, cluster.run, path)

    return cluster.loop.run(run_scenario())


async def remove_first_chunk(cluster):
    keyed_run, spec = cluster.keyed_run, cluster.run.manifest.recipe.dataset
    ranges, digests = (ChunkRange(0, 1),), (hash_chunk(keyed_run.text[: spec.chunk_bytes]),)
    actions = (
        ExcludeData(ranges, count_chunks(spec) - 1),
        RemoveData(RemovedChunks(ranges, digests), (RoundReaders(1, (0,)),)),
    )
    for number, action in enumerate(actions, 1):
        order = keyed_run.owner_key.sign(cluster.run.run_id, Order(number, action))
        await cluster.create_session("owner").call_replica(SUBMIT_ORDER, OrderRequest(order))
    await asyncio.sleep(2)


def test_an_export_follows_a_removal_that_overtakes_it(tmp_path):
    removals = []

    async def remove_once(cluster):
        if not removals:
            removals.append(asyncio.ensure_future(remove_first_chunk(cluster)))
        await removals[0]

    export_with_interception(tmp_path, remove_once)
    assert replay_export(tmp_path).final_rounds == 1


def test_a_chunk_that_no_server_has_is_unavailable(tmp_path):
    async def refuse_chunk(_):
        raise NotFoundError("the chunk is absent or damaged here")

    with pytest.raises(UnavailableError, match="absent or damaged"):
        export_with_interception(tmp_path, refuse_chunk)
