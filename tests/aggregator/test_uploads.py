import asyncio

import pytest
from msgspec.structs import replace

from roundledger.protocol.api import stripes
from roundledger.protocol.contributions import Slot
from roundledger.protocol.encoding import decode
from roundledger.protocol.entries import Entry, RecordScreens
from roundledger.protocol.replies import (
    InvalidRequestError,
    NotFoundError,
    RoundClosedError,
    StaleBaseError,
    UnavailableError,
)
from roundledger.server.aggregator.ingest import backpressure
from roundledger.training.aggregation import StripeSum
from roundledger.training.codecs import create_codec
from roundledger.training.dataset import DatasetChunk, verify_chunk
from tests.aggregator.cluster import Cluster, run_simulated
from tests.simulation.loop import wait_until
from tests.support.convictions import get_convictions

OVERLAPPING_GROUPS = ((0, 1, 2), (3, 0, 1), (2, 3, 0))


@run_simulated
async def test_retry_returns_the_present_status_at_any_node():
    cluster = await Cluster().start()
    cluster.replica.open_round()
    [upload] = cluster.build_uploads(0)
    cluster.replica.is_accepting = False
    assert await cluster.send_upload(0, upload) == "stored"
    cluster.replica.is_accepting = True
    assert await cluster.send_upload(1, upload, wait_ms=1000) == "accepted"
    await cluster.close_round(vote_count=3)
    await asyncio.sleep(1)
    write_counts = [disk.write_count for disk in cluster.disks]
    assert await cluster.send_upload(2, upload) == "committed"
    assert [disk.write_count for disk in cluster.disks] == write_counts
    await cluster.run_rounds(10, is_finalized=True)
    assert await cluster.send_upload(0, upload) == "final"


@run_simulated
async def test_invalid_uploads_store_no_update():
    cluster = await Cluster().start()
    cluster.replica.open_round()
    [upload], [other] = cluster.build_uploads(0), cluster.build_uploads(1)
    codec = create_codec(cluster.recipe.update_codec)
    above_cap = codec.encode(codec.decode(upload.payload, 64) * 0 + 2**19, norm_cap=None)
    cases = {
        "signature": replace(upload, header=replace(upload.header, signature=bytes(64))),
        "Merkle": replace(upload, payload=other.payload),
        "bytes": replace(upload, payload=upload.payload[1:]),
        "norm_cap": cluster.build_uploads(2, payloads=[above_cap])[0],
        "stripe_index": replace(upload, proof=replace(upload.proof, leaf_index=1)),
        "leaf_count": cluster.build_uploads(3, payloads=[bytes(upload.payload)] * 2)[0],
        "not enrolled": cluster.build_uploads(99)[0],
        "may not fill": cluster.build_uploads(1, slot=upload.header.body.slot)[0],
    }
    for message, invalid in cases.items():
        with pytest.raises(InvalidRequestError, match=message):
            await cluster.send_upload(0, invalid)
    assert not any(cluster.list_files(index, "uploads") for index in cluster.indexes)
    assert await cluster.send_upload(0, upload, wait_ms=1000) == "accepted"
    await asyncio.sleep(1)
    assert not get_convictions(cluster.state)


@run_simulated
async def test_late_and_stale_uploads_get_the_current_assignment():
    cluster = await Cluster().start()
    cluster.replica.open_round()
    [late] = cluster.build_uploads(1)
    await cluster.send_upload(0, cluster.build_uploads(0)[0], wait_ms=1000)
    await cluster.close_round()
    cluster.replica.open_round()
    [stale] = cluster.build_uploads(1, slot=Slot(2, late.header.body.slot.base_digest, 1))
    for upload, error_type in (stale, StaleBaseError), (late, RoundClosedError):
        with pytest.raises(error_type) as caught:
            await cluster.send_upload(0, upload)
        assert caught.value.assignment.round_number == 2


@run_simulated
async def test_a_node_with_stale_state_answers_unavailable():
    cluster = await Cluster().start()
    cluster.isolate_node(0)
    cluster.replica.enroll(7)
    cluster.replica.open_round()
    attempts = [cluster.send_upload(0, cluster.build_uploads(host)[0]) for host in (0, 7)]
    errors = await asyncio.gather(*attempts, return_exceptions=True)
    assert list(map(type, errors)) == [UnavailableError] * 2


@run_simulated
async def test_acknowledgement_needs_a_majority():
    cluster = await Cluster().start()
    cluster.replica.open_round()
    cluster.crash_node(1)
    cluster.disks[2].failure_rate = 1
    [upload] = cluster.build_uploads(0)
    with pytest.raises(UnavailableError, match="majority"):
        await cluster.send_upload(0, upload)
    await asyncio.sleep(3)
    assert not cluster.state.open_round.contributions
    cluster.disks[2].failure_rate = 0
    assert await cluster.send_upload(0, upload, wait_ms=1000) == "accepted"


@pytest.mark.parametrize("slow_index", [0, 1])
@run_simulated
async def test_a_slow_disk_does_not_delay_the_acknowledgement(slow_index):
    cluster = await Cluster().start()
    cluster.replica.open_round()
    cluster.processes[slow_index].thread_delay_ms = (10_000, 10_000)
    async with asyncio.timeout(0.2):  # Virtual time.
        for host_index in range(4):
            await cluster.send_upload(0, cluster.build_uploads(host_index)[0])


@pytest.mark.parametrize(
    ("slow_indexes", "expected_ms"), [((1,), 0), ((1, 2), backpressure.MAX_DELAY_MS)]
)
@run_simulated
async def test_only_a_slow_majority_delays_the_next_upload(slow_indexes, expected_ms, monkeypatch):
    monkeypatch.setattr(backpressure, "MAX_BACKLOG_BYTES_PER_STRIPE", 1)
    cluster = await Cluster().start()
    cluster.replica.open_round()
    for index in slow_indexes:
        cluster.processes[index].thread_delay_ms = (10_000, 10_000)
    upload = asyncio.create_task(cluster.send_upload(0, cluster.build_uploads(0)[0]))
    await asyncio.sleep(0.5)
    start_seconds = cluster.loop.time()  # Virtual time.
    await cluster.nodes[0].service.bindings[stripes.UPLOAD_STRIPE.name].wait_for_capacity()
    assert 1000 * (cluster.loop.time() - start_seconds) == pytest.approx(expected_ms, abs=5)
    upload.cancel()


@run_simulated
async def test_each_payload_is_read_once_while_its_round_becomes_final():
    cluster = await Cluster().start()
    cluster.replica.open_round()
    uploads = [cluster.build_uploads(host_index)[0] for host_index in range(4)]
    for host_index in (3, 0, 2, 1):
        await cluster.send_upload(0, uploads[host_index], wait_ms=1000)
    await cluster.close_round(vote_count=3)
    store = cluster.nodes[0].members[0].store
    await store.ledger.synchronize()
    store.stripe.batch_count = store.stripe.sum_batch_count = 2
    pairs = []
    async for indexes, payloads in store.iterate_payloads(await store.load_commit(1)):
        if not pairs:
            await cluster.finalize_rounds()
            await wait_until(lambda: not store.rounds.list_rounds())
        pairs += zip(indexes, payloads, strict=True)
    assert pairs == [(index, uploads[index].payload) for index in (3, 0, 1, 2)]


@run_simulated
async def test_a_stored_update_survives_power_loss_and_the_loss_of_its_receiver():
    cluster = await Cluster().start()
    cluster.replica.open_round()
    cluster.replica.is_accepting = False
    cluster.network.block(["aggregator-0"], ["aggregator-2"])
    assert await cluster.send_upload(0, cluster.build_uploads(0)[0]) == "stored"
    for index in cluster.indexes:
        cluster.crash_node(index)
    await asyncio.sleep(1)
    cluster.replica.change_leader()
    cluster.replica.is_accepting = True
    cluster.start_node(1)
    cluster.start_node(2)
    await wait_until(lambda: cluster.state.open_round.contributions)
    await cluster.close_round()


@run_simulated
async def test_a_new_leader_receives_the_unaccepted_headers():
    cluster = await Cluster().start()
    cluster.replica.open_round()
    cluster.replica.is_accepting = False
    await cluster.send_upload(0, cluster.build_uploads(0)[0])
    await asyncio.sleep(5)
    cluster.replica.change_leader()
    cluster.replica.is_accepting = True
    await wait_until(lambda: cluster.state.open_round.contributions)


@run_simulated
async def test_an_incomplete_update_is_subtracted_and_deleted():
    cluster = await Cluster(parameter_count=8200, stripe_groups=OVERLAPPING_GROUPS).start()
    cluster.replica.open_round()
    incomplete = cluster.build_uploads(3)[0]
    await cluster.send_upload(0, incomplete)
    first = cluster.build_uploads(0)
    copied = cluster.build_uploads(1, payloads=[bytes(upload.payload) for upload in first])
    for uploads in first, copied:
        await cluster.submit_uploads(uploads)
    await wait_until(lambda: len(cluster.state.open_round.contributions) == 2)
    await cluster.close_round(vote_count=3)
    await cluster.finalize_rounds()
    await cluster.wait_for_history()
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)
        assert bytes(incomplete.payload) not in b"".join(cluster.disks[index].copy_image().values())


@run_simulated
async def test_updates_are_unreadable_before_the_seal():
    cluster = await Cluster().start()
    cluster.replica.open_round()
    [upload] = cluster.build_uploads(0)
    await cluster.send_upload(0, upload, wait_ms=1000)
    stripe_sum = StripeSum(cluster.recipe, 0)
    stripe_sum.add_payloads([upload.payload])
    request = stripes.UpdatesRead(0, 1, stripe_sum.compute_digest())
    with pytest.raises(NotFoundError):
        await cluster.call(0, stripes.GET_UPDATES, request)
    await cluster.close_round()
    request = replace(request, seal_index=cluster.state.head_commit.seal_index)
    assert (await cluster.call(0, stripes.GET_UPDATES, request)).data == upload.payload


@run_simulated
async def test_dataset_chunks_carry_proofs():
    cluster = await Cluster().start()
    spec = cluster.recipe.dataset
    reply = await cluster.call(1, stripes.GET_DATASET_CHUNK, stripes.DatasetRead(spec.root, 3))
    chunk = decode(reply.data, DatasetChunk)
    verify_chunk(spec, chunk)
    assert chunk.proof.leaf_index == 3
    with pytest.raises(NotFoundError):
        await cluster.call(1, stripes.GET_DATASET_CHUNK, stripes.DatasetRead(spec.root, 10**6))


@pytest.mark.parametrize("crashed_indexes", [(), (0,)])
@run_simulated
async def test_screens_select_a_zero_update(crashed_indexes):
    cluster = await Cluster(12, 8200, OVERLAPPING_GROUPS, screen_count=1).start()
    for index in crashed_indexes:
        cluster.crash_node(index)
    await cluster.run_rounds(1, is_finalized=True)
    round_ = cluster.replica.open_round()
    zeros = [bytes(len(upload.payload)) for upload in cluster.build_uploads(0)]
    await cluster.submit_uploads(cluster.build_uploads(5, payloads=zeros))
    await wait_until(lambda: round_.contributions)
    await cluster.run_rounds(1)
    await wait_until(lambda: round_.audits.is_screened)
    screens = decode(cluster.replica.encoded_entries[-1], Entry).command
    assert screens == RecordScreens(round_.seal_index, (5,))


@run_simulated
async def test_retry_before_a_round_reopens_on_the_same_base_is_not_refused():
    cluster = await Cluster().start()
    await cluster.fill_round()
    [upload] = cluster.build_uploads(0)
    cluster.replica.convict_participant(1)
    await asyncio.sleep(1)
    with pytest.raises(UnavailableError, match="about to reopen"):
        await cluster.send_upload(0, upload)
    cluster.replica.open_round()
    assert await cluster.send_upload(0, upload) == "accepted"


@run_simulated
async def test_retry_for_a_later_abandoned_round_on_unchanged_weights_is_not_refused():
    cluster = await Cluster(2).start()
    for _ in range(2):
        cluster.replica.open_round()
        zeros = [bytes(len(upload.payload)) for upload in cluster.build_uploads(0)]
        for host_index in (1, 0):
            [upload] = cluster.build_uploads(host_index, payloads=zeros)
            await cluster.submit_uploads([upload])
        await wait_until(lambda: len(cluster.state.open_round.contributions) == 2)
        await cluster.close_round()
    cluster.replica.convict_participant(1)
    await asyncio.sleep(1)
    assert (cluster.state.head_round, upload.header.body.slot.round_number) == (0, 2)
    with pytest.raises(UnavailableError, match="about to reopen"):
        await cluster.send_upload(0, upload)
