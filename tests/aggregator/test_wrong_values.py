"""One wrong value in one member's memory, a bad sector, and a ledger that started again."""

import asyncio
import fnmatch

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.reads import RoundReply
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.derive import stepper
from roundledger.server.aggregator.endpoints import FetchReply, RelayRequest
from roundledger.storage.disk import DamagedRecordError
from roundledger.storage.snapshot import replace_segment
from roundledger.training.aggregation import StripeSum
from tests.aggregator.cluster import Cluster, ScriptedReplica, create_archive, run_simulated
from tests.simulation import disk
from tests.support.convictions import get_convictions

TWO_STRIPES = {"parameter_count": 8200, "stripe_groups": ((0, 1, 2),) * 2}


def flip_bit(data):
    return bytes(data[:-1]) + bytes([data[-1] ^ 1])


def corrupt_next_result(monkeypatch, owner, name, corrupt_result):
    function = getattr(owner, name)

    def call_once(*arguments):
        if getattr(owner, name) is not call_once:  # Another member had already bound the method.
            return function(*arguments)
        monkeypatch.setattr(owner, name, function)
        return corrupt_result(function(*arguments))

    monkeypatch.setattr(owner, name, call_once)


def corrupt_next_message(cluster, corrupted_type, corrupt_message):
    def edit_message(source, target, endpoint, message_type, data):
        if message_type is not corrupted_type:
            return data
        cluster.network.message_editors.clear()
        return encode(corrupt_message(decode(data, message_type)))

    cluster.network.message_editors.append(edit_message)


async def check_every_disk(cluster):
    await cluster.finalize_rounds()
    await cluster.wait_for_history()
    assert not get_convictions(cluster.state)
    cluster.restart_nodes()
    await cluster.wait_until_ready()
    for index in cluster.indexes:
        await cluster.check_all_rounds(index)


@run_simulated
async def test_a_payload_that_changes_after_its_verification_reaches_no_peer(monkeypatch):
    cluster = await Cluster(**TWO_STRIPES).start()
    cluster.block_referee()
    cluster.replica.open_round()
    uploads = cluster.nodes[0].members[0].uploads
    corrupt_next_result(
        monkeypatch,
        uploads,
        "_verify_payload",
        lambda item: item._replace(data=flip_bit(item.data)),
    )
    with pytest.raises(UnavailableError, match="majority"):
        await cluster.send_upload(0, cluster.build_uploads(0)[0])
    await cluster.fill_round()
    await cluster.close_round(faulty_index=0)
    await asyncio.sleep(1)
    assert [cluster.get_metric(index, "damaged_files_total") for index in (1, 2)] == [0, 0]
    await check_every_disk(cluster)


@run_simulated
async def test_a_miscomputed_delta_is_not_stored(monkeypatch):
    cluster = await Cluster().start()
    corrupt_next_result(
        monkeypatch, stepper, "Step", lambda step: step._replace(delta=flip_bit(step.delta))
    )
    await cluster.fill_round()
    await cluster.close_round(vote_count=3)
    await check_every_disk(cluster)


@run_simulated
async def test_a_wrong_repair_reply_is_not_stored():
    cluster = await Cluster(**TWO_STRIPES).start()
    cluster.crash_node(0)
    await cluster.run_rounds(3)
    corrupt_next_message(
        cluster,
        FetchReply,
        lambda reply: replace(reply, payloads=tuple(map(flip_bit, reply.payloads))),
    )
    cluster.start_node(0)
    await asyncio.sleep(3)
    assert not cluster.network.message_editors
    await check_every_disk(cluster)


@run_simulated
async def test_a_wrong_relayed_header_convicts_and_refuses_nobody():
    def corrupt_header(request):
        [header] = request.headers
        body = replace(header.body, trace_commitment=flip_bit(header.body.trace_commitment))
        return replace(request, headers=(replace(header, body=body),))

    cluster = await Cluster().start()
    cluster.replica.open_round()
    for host_index, is_accepting in (0, True), (1, False):
        cluster.replica.is_accepting = is_accepting
        corrupt_next_message(cluster, RelayRequest, corrupt_header)
        for index in cluster.indexes:
            await cluster.send_upload(index, cluster.build_uploads(host_index)[0], wait_ms=100)
    cluster.replica.is_accepting = True
    await cluster.run_rounds(1)
    await check_every_disk(cluster)


@run_simulated
async def test_two_remaining_members_that_disagree_recompute(monkeypatch):
    cluster = await Cluster().start()
    cluster.crash_node(2)
    corrupt_next_result(monkeypatch, StripeSum, "compute_digest", flip_bit)
    await cluster.fill_round()
    cluster.replica.seal_round()
    await asyncio.sleep(2)
    await cluster.close_round()


@pytest.mark.parametrize("field_name", ["round_number", "contribution_count"])
@run_simulated
async def test_a_huge_number_in_the_ledger_state_sizes_no_allocation(field_name):
    cluster = await Cluster().start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_for_history()
    member = cluster.nodes[0].members[0]
    state = member.store.ledger.state
    state.final_commit = replace(state.final_commit, **{field_name: 2**20})
    with pytest.raises(UnavailableError, match=str(2**20)):
        await member.weights.reconcile_files()
        await anext(member.store.iterate_payloads(member.stripe.extract_commit(state.final_commit)))
    if field_name == "round_number":
        with pytest.raises(UnavailableError, match="exceeds head_round"):
            member.maintenance.final_rounds.repair.list_rounds()


@run_simulated
async def test_the_scrubber_repairs_a_huge_stored_count_without_listing_its_batches(monkeypatch):
    cluster = await Cluster().start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_for_history()
    member = cluster.nodes[0].members[0]
    history, list_batch_ranges = member.store.history, member.stripe.list_batch_ranges
    expected = await history.read_index(1)
    wrong_index = replace(expected, commit=replace(expected.commit, update_count=2**40))
    await history.write_result(wrong_index, await history.read_result(1))

    def list_bounded_ranges(commit):
        assert commit == expected.commit
        return list_batch_ranges(commit)

    monkeypatch.setattr(member.stripe, "list_batch_ranges", list_bounded_ranges)
    await asyncio.sleep(2 * cluster.settings.scrub_interval_ms / 1000)
    assert (await history.read_index(1)).commit == expected.commit


@pytest.mark.parametrize("wrong_round", [2, 2**30])
@run_simulated
async def test_a_cached_state_with_a_wrong_round_number_is_replaced(wrong_round):
    cluster = await Cluster(archive=create_archive()).start()
    cached = cluster.nodes[0].members[0].states.list_cached()
    cached[0] = cached[0]._replace(commit=replace(cached[0].commit, round_number=wrong_round))
    await cluster.run_rounds(2, is_finalized=True)
    await cluster.fill_round()
    await cluster.close_round(vote_count=3)


@pytest.mark.parametrize(
    "name", ["headers.segment", "spool.segment", "participant-keys", "stripe-0/*.uploads"]
)
@run_simulated
async def test_a_record_with_a_checksum_but_an_impossible_value_blocks_no_start(name):
    cluster = await Cluster().start()
    await cluster.fill_round()
    member_disk = cluster.disks[0]
    names = fnmatch.filter(member_disk.copy_image(), name) if "*" in name else [name]
    with replace_segment(member_disk, names[0]) as segment:
        segment.append([encode([0])])
    cluster.restart_nodes()
    await cluster.wait_until_ready()
    await cluster.close_round(vote_count=3)


@run_simulated
async def test_unreadable_sectors_are_repaired(monkeypatch):
    cluster = await Cluster(host_count=12).start()
    await cluster.run_rounds(2, is_finalized=True)
    await cluster.run_rounds(1)
    await asyncio.sleep(1)
    cluster.crash_node(0)
    bad_inodes, read_file = list(cluster.disks[0]._inodes.values()), disk._MemoryFile.read

    def read_with_bad_sector(file, offset, size):
        if file._inode in bad_inodes and offset <= 20 < offset + size:
            raise DamagedRecordError("Input/output error")
        return read_file(file, offset, size)

    monkeypatch.setattr(disk._MemoryFile, "read", read_with_bad_sector)
    cluster.start_node(0)
    await asyncio.sleep(2 * cluster.settings.scrub_interval_ms / 1000)
    cluster.crash_node(1)
    cluster.crash_node(2)
    await cluster.check_all_rounds(0)


@pytest.mark.parametrize("has_archive", [False, True])
@run_simulated
async def test_replicas_that_lost_the_ledger_overwrite_no_final_round(has_archive):
    cluster = await Cluster(archive=create_archive() if has_archive else None).start()
    await cluster.run_rounds(2, is_finalized=True)
    await (cluster.wait_until_archived() if has_archive else cluster.wait_for_history())
    original, image = cluster.replica, cluster.disks[0].copy_image()
    cluster.attach_replica(ScriptedReplica(cluster.keyed_run, host_count=3))
    cluster.restart_nodes(wiped_indexes=(1, 2))
    await asyncio.sleep(1)
    if has_archive:
        assert cluster.list_problems(1) == ["ledger_contradiction"]
    else:
        # The two members that lost their disks too carry the other history past the first.
        for _ in range(3):
            await cluster.run_rounds(1, is_finalized=True)
    await asyncio.sleep(1)
    assert not cluster.nodes[0].is_ready()
    assert cluster.list_problems(0)
    assert cluster.disks[0].copy_image() == image
    cluster.attach_replica(original)
    cluster.restart_nodes(wiped_indexes=(1, 2))
    await cluster.wait_until_ready()
    await cluster.wait_for_history()
    await cluster.check_all_rounds(1)


@run_simulated
async def test_no_client_receives_a_wrong_log_index():
    cluster = await Cluster().start()
    await cluster.fill_round()
    cluster.nodes[0].state.log_index += 2**30
    with pytest.raises(UnavailableError, match="has not applied log_index"):
        await cluster.send_upload(0, cluster.build_uploads(0)[0])


@pytest.mark.parametrize("has_other_commit", [False, True])
@run_simulated
async def test_a_replica_with_a_wrong_final_round_does_not_fill_the_cache(has_other_commit):
    cluster = await Cluster().start()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.wait_for_history()
    ledger = cluster.nodes[0].members[0].uploads._ledger
    expected = await ledger.fetch_round(1)

    def remove_contribution(reply):
        commit = replace(reply.summary.commit, contribution_count=len(reply.headers) - 1)
        summary = replace(reply.summary, commit=commit) if has_other_commit else reply.summary
        return replace(reply, summary=summary, headers=reply.headers[1:])

    ledger.forget_round(1)
    corrupt_next_message(cluster, RoundReply, remove_contribution)
    with pytest.raises(UnavailableError, match="other content"):
        await ledger.fetch_round(1)
    assert await ledger.fetch_round(1) == expected
