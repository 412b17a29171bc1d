"""Copies of a stripe move between aggregators. The test plays the leader's part."""

import asyncio
import dataclasses
from itertools import combinations
from random import Random
from types import SimpleNamespace

import pytest

from roundledger.client.calls.groups import call_group, list_group_names
from roundledger.client.calls.session import Session
from roundledger.client.download.transfers import Downloader
from roundledger.protocol.api.fingerprints import (
    READ_FINGERPRINTS,
    STORE_FINGERPRINTS,
    FingerprintsRead,
    ReadFingerprintsRequest,
    SealedFingerprints,
    StoreFingerprintsRequest,
)
from roundledger.protocol.api.stripes import GET_DELTA, ObjectRead
from roundledger.protocol.contributions import Slot
from roundledger.protocol.groups import (
    GroupPlan,
    Move,
    PlaceStripes,
    StripeGroup,
    format_aggregator_names,
)
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.replies import (
    NotFoundError,
    RequestError,
    UnavailableError,
    WrongNodeError,
)
from roundledger.protocol.rpc import Priority, call_priority
from roundledger.protocol.rules import VERSION_1
from roundledger.server.aggregator.node import Aggregator
from roundledger.server.aggregator.peers import PeerGroup
from roundledger.server.aggregator.serve.dataset import DatasetService
from roundledger.server.aggregator.store.initial_state import InitialStateFiles
from roundledger.storage.disk import StorageError
from roundledger.storage.local_files import write_file
from roundledger.storage.stored_dataset import StoredDataset
from tests.aggregator import cluster as cluster_module
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.aggregator.test_dataset_repair import DatasetCluster
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import wait_until
from tests.support.nodes import build_addition
from tests.support.runs import TEST_TEXT


@pytest.fixture(autouse=True)
def allow_moves(monkeypatch):
    """The scripted replica audits by the rules of version 1."""
    rules = dataclasses.replace(VERSION_1, changes_nodes=True)
    monkeypatch.setattr(Manifest, "RULES_BY_REVISION", (rules,))


class MovingCluster(Cluster):
    async def start(self):
        self.block_referee()
        return await super().start()

    def add_aggregator(self):
        self.indexes = range((index := len(self.disks)) + 1)
        self.disks.append(MemoryDisk())
        self.replica.apply_order(build_addition(f"aggregator-{index}"))
        self.block_referee()
        self.start_node(index)

    def place_stripes(self, *groups):
        self.replica.apply_order(PlaceStripes(GroupPlan(stripe_groups=groups)))

    def get_progress(self):
        return next(iter(self.replica.group_reports.list_move_progress()), None)

    async def advance_move(self):
        await wait_until(self.replica.group_reports.plan_moves)
        self.replica.apply(self.replica.group_reports.plan_moves()[0])

    async def finish_moves(self):
        while any(group.move for group in self.state.groups):
            await self.advance_move()
        await self.wait_until_ready()


async def start_move(round_count=3, **options):
    """Aggregator 3 is about to replace aggregator 0."""
    cluster = await MovingCluster(**options).start()
    await cluster.run_rounds(round_count, is_finalized=True)
    await (cluster.wait_until_archived() if cluster.archive else cluster.wait_for_history())
    cluster.add_aggregator()
    return cluster


@pytest.mark.parametrize("has_archive", [False, True])
@run_simulated
async def test_the_target_alone_has_everything_once_the_source_has_deleted_its_copy(has_archive):
    cluster = await start_move(archive=create_archive() if has_archive else None)
    backups = cluster.list_files(0, ".backup") + cluster.list_files(0, ".parity")
    assert len(backups) == 6 * has_archive
    cluster.place_stripes((3, 1, 2))
    await cluster.finish_moves()
    assert set(backups) <= set(cluster.list_files(3, ""))
    await wait_until(lambda: not cluster.list_files(0, "stripe-0"))
    assert cluster.nodes[0].is_ready() and not cluster.get_metric(0, "held_stripes")
    for index in range(3):
        cluster.crash_node(index)
    await cluster.check_all_rounds(3)


@run_simulated
async def test_an_update_that_only_the_source_has_left_reaches_the_new_group():
    cluster = await start_move()
    cluster.place_stripes((3, 1, 2))
    await wait_until(cluster.replica.group_reports.plan_moves)
    [promotion] = cluster.replica.group_reports.plan_moves()
    for index in 2, 3:
        cluster.crash_node(index)
    await cluster.fill_round()
    cluster.replica.apply(promotion)
    cluster.crash_node(1)
    cluster.disks[1].wipe()
    for index in 1, 2, 3:
        cluster.start_node(index)
    await cluster.close_round(vote_count=3)
    assert cluster.get_progress().missing_round_count == 1 and cluster.list_files(0, "stripe-0")
    await cluster.finalize_rounds()
    await cluster.finish_moves()
    await cluster.check_all_rounds(3)


@run_simulated
async def test_a_learner_counts_for_no_quorum_and_copies_at_the_lowest_priority():
    cluster, priorities = await start_move(), set()
    transport = cluster.nodes[3]._context.transport
    call = transport.call

    async def record_priority(name, endpoint, request, **options):
        if name.startswith("aggregator"):
            priorities.add(call_priority.get())
        return await call(name, endpoint, request, **options)

    transport.call = record_priority
    cluster.place_stripes((3, 1, 2))
    await cluster.run_rounds(1)
    await wait_until(cluster.replica.group_reports.plan_moves)
    assert priorities == {Priority.BULK}
    for index in 1, 2:
        cluster.crash_node(index)
    cluster.replica.open_round()
    [upload] = cluster.build_uploads(0)
    with pytest.raises(WrongNodeError):
        await cluster.send_upload(3, upload)
    with pytest.raises(RequestError):
        await cluster.send_upload(0, upload)
    await asyncio.sleep(2)
    assert "has 1 of 2" in cluster.replica.group_reports.find_quorum_blocker().message


@run_simulated
async def test_a_target_with_a_short_disk_never_replaces_the_source():
    cluster = await start_move(archive=create_archive())
    capacity_bytes, cluster.disks[3].capacity_bytes = cluster.disks[3].capacity_bytes, 2_000
    cluster.place_stripes((3, 1, 2))
    await asyncio.sleep(20)
    assert not cluster.get_progress() and "no_space_for_stripe" in cluster.list_problems(3)
    cluster.disks[3].capacity_bytes = capacity_bytes
    await cluster.finish_moves()
    await wait_until(lambda: cluster.list_files(3, "backup") == cluster.list_files(1, "backup"))


@run_simulated
async def test_a_copy_that_does_not_fit_leaves_the_space_that_rounds_need():
    groups = (0, 1, 2), (0, 1, 3)
    cluster = await MovingCluster(stripe_groups=groups, parameter_count=2**15).start()
    await cluster.run_rounds(20, is_finalized=True)
    await cluster.wait_for_history()
    disk, space = cluster.disks[2], cluster.nodes[2].members[0].store.space
    disk.capacity_bytes = disk.get_used_bytes() * 3 // 2 + 2 * space.count_required_bytes()
    cluster.place_stripes(groups[0], groups[0])
    await asyncio.sleep(20)
    progress = cluster.get_progress()
    assert progress.missing_round_count and progress.missing_part == "disk space"
    assert space.can_open_round()
    cluster.place_stripes(*groups)
    await wait_until(lambda: not cluster.list_files(2, "stripe-1"))


@run_simulated
async def test_a_dead_source_is_replaced_and_deletes_its_copy_when_it_returns():
    cluster = await start_move()
    cluster.crash_node(0)
    cluster.place_stripes((3, 1, 2))
    await cluster.finish_moves()
    cluster.start_node(0)
    await wait_until(lambda: not cluster.list_files(0, "stripe-0"))
    cluster.place_stripes((0, 1, 2))
    await cluster.finish_moves()
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.check_all_rounds(0)


@run_simulated
async def test_an_aggregator_keeps_a_stripe_that_the_ledger_has_not_released():
    cluster = await start_move()
    cluster.crash_node(3)
    cluster.disks[3].restore_image(cluster.disks[0].copy_image())
    cluster.start_node(3)
    await asyncio.sleep(10)
    assert cluster.nodes[3].is_ready() and cluster.list_files(3, "stripe-0")


@run_simulated
async def test_a_released_stripe_leaves_nothing_behind_in_the_process():
    cluster = await start_move(stripe_groups=((0, 1, 2),) * 2, parameter_count=2**15)
    node = cluster.nodes[0]
    listener_count, member = len(node.ledger.entry_listeners), node.members[0]
    cluster.place_stripes((3, 1, 2), (0, 1, 2))
    member.problems.report_problem("final_round_incomplete", "test", subject="stripe-0")
    await cluster.finish_moves()
    await wait_until(lambda: not cluster.list_files(0, "stripe-0"))
    assert len(node.ledger.entry_listeners) == listener_count - 1 and not cluster.list_problems(0)
    assert len(member.store.space.snapshot_reservations) == 1
    with pytest.raises(StorageError, match="released"):
        member.store.disk.open_file("stripe-0/late", create=True)
    cluster.replica.open_round()
    with pytest.raises(UnavailableError):  # As for a request that had passed the node's check.
        await asyncio.wait_for(member.uploads.handle_upload(cluster.build_uploads(0)[0]), 10)
    assert not member.replicator.admission.backlog_bytes
    await cluster.run_rounds(1, is_finalized=True)
    await cluster.check_all_rounds(0)


@run_simulated
async def test_the_target_copies_the_stored_initial_weights_first(tmp_path, monkeypatch):
    def create_aggregator(context, settings, text, _, *archives):
        path = tmp_path / f"{context.node_index}/weights"
        files = InitialStateFiles(context.run.manifest, lambda _: path, None)
        return Aggregator(context, settings, text, files, *archives)

    monkeypatch.setattr(cluster_module, "Aggregator", create_aggregator)
    weights = MovingCluster().expected_states[0][0].to_buffers()[0]
    for index in range(3):
        write_file(tmp_path / f"{index}/weights", weights)
    cluster = await start_move()
    cluster.place_stripes((3, 1, 2))
    await cluster.advance_move()
    assert (tmp_path / "3/weights").read_bytes() == weights


@run_simulated
async def test_the_target_copies_the_dataset_first(tmp_path, monkeypatch):
    get_chunk, is_served = DatasetService.get_chunk, False

    def create_aggregator(context, settings, text, *arguments):
        stored = StoredDataset(context.run.manifest.recipe, tmp_path / "text", tmp_path)
        return Aggregator(
            context, settings, stored if context.node_index == 3 else text, *arguments
        )

    async def withhold_chunk(service, request):
        if not is_served:
            raise NotFoundError("the chunk is withheld")
        return await get_chunk(service, request)

    monkeypatch.setattr(cluster_module, "Aggregator", create_aggregator)
    monkeypatch.setattr(DatasetService, "get_chunk", withhold_chunk)
    cluster = await start_move()
    cluster.place_stripes((3, 1, 2))
    await asyncio.sleep(20)
    assert cluster.get_progress().missing_part == "a dataset"
    is_served = True
    await cluster.advance_move()
    assert (tmp_path / "text").read_bytes() == TEST_TEXT


@run_simulated
async def test_shards_count_only_after_a_pass_whose_damage_is_repaired(tmp_path):
    cluster = DatasetCluster(tmp_path)
    for index in range(3):
        cluster.write_record(index, 4, b"damage")
    await cluster.start()
    assert not cluster.services[0].has_all_data()
    name = cluster.layout.get_file_name(1)
    (tmp_path / "1" / name).write_bytes(cluster.expected[name])
    await wait_until(cluster.services[0].has_all_data)
    assert cluster.read_files(0) == cluster.expected


async def replace_whole_group(cluster):
    for _ in range(2):
        cluster.add_aggregator()
    cluster.place_stripes((3, 4, 5))
    await cluster.finish_moves()


@pytest.mark.parametrize("fate", ["running", "refusing", "silent"])
@run_simulated
async def test_a_client_finds_a_group_whose_members_have_all_left(fate):
    cluster = await start_move()
    await replace_whole_group(cluster)
    for index in range(3) if fate != "running" else ():
        cluster.crash_node(index)
        if fate == "silent":
            cluster.network.partition([f"aggregator-{index}"], ["client"])
    session = Session(cluster.network.create_transport("client"), ["replica-0"], Random(0))
    manifest, commit = cluster.state.manifest, cluster.state.head_commit
    request = ObjectRead(0, commit.round_number, commit.results[0].delta)
    async with asyncio.timeout(30 if fate == "silent" else 1):
        assert (await call_group(session, manifest, 0, GET_DELTA, request)).data
    assert list_group_names(session, manifest, 0) == cluster.state.groups[0].member_names


@pytest.mark.parametrize("is_delta", [False, True])
@run_simulated
async def test_a_download_that_reads_the_groups_advances_the_position_of_its_session(is_delta):
    cluster = await start_move()
    await replace_whole_group(cluster)
    session = Session(cluster.network.create_transport("client"), ["replica-0"], Random(0))
    downloader, commit = Downloader(session, cluster.state.manifest), cluster.state.head_commit
    result = commit.results[0]
    if is_delta:
        downloader._mirror._start_bypass(60_000)
        await downloader.fetch_delta(0, commit.round_number, result.delta, is_optional=True)
    else:
        download = downloader.plan_weights(0, commit.round_number, result.weights)
        await downloader.complete_download(download)
    assert session.position.log_index == session.groups.log_index > 0


@run_simulated
async def test_two_headers_meet_although_the_whole_group_was_replaced_between_them():
    cluster = await start_move()
    slot = Slot(100, bytes(32), 3)
    with pytest.raises(RequestError):
        await cluster.send_upload(0, cluster.build_uploads(3, slot=slot)[0])
    await replace_whole_group(cluster)
    await asyncio.sleep(1)
    for index in range(3):
        cluster.crash_node(index)
    with pytest.raises(RequestError):
        await cluster.send_upload(4, cluster.build_uploads(3, "other", slot=slot)[0])
    await wait_until(lambda: 3 in cluster.state.convictions)


@run_simulated
async def test_the_hashes_of_excluded_data_move_with_stripe_0():
    cluster = await start_move()
    sign, run_id = cluster.keyed_run.owner_key.sign, cluster.state.run_id
    request = StoreFingerprintsRequest(sealed := sign(run_id, SealedFingerprints(ciphertext=b"x")))
    for index in 0, 1:
        await cluster.call(index, STORE_FINGERPRINTS, request)
    await replace_whole_group(cluster)
    with pytest.raises(WrongNodeError):
        await cluster.call(0, STORE_FINGERPRINTS, request)
    read = ReadFingerprintsRequest(sign(run_id, FingerprintsRead()))
    for index in 3, 4, 5:
        assert (await cluster.call(index, READ_FINGERPRINTS, read)).digests == (sealed.body.digest,)


@pytest.mark.parametrize("has_archive", [False, True])
@run_simulated
async def test_a_move_ends_although_its_source_and_its_first_target_are_dead(has_archive):
    cluster = await start_move(archive=create_archive() if has_archive else None)
    cluster.crash_node(0)
    cluster.place_stripes((3, 1, 2))
    await cluster.advance_move()
    cluster.crash_node(3)
    cluster.add_aggregator()
    cluster.place_stripes((4, 1, 2))
    await cluster.finish_moves()
    await cluster.check_all_rounds(4)


@run_simulated
async def test_a_dead_member_of_a_group_of_two_is_replaced():
    cluster = await start_move(stripe_groups=((0, 1),))
    cluster.crash_node(0)
    cluster.place_stripes((2, 1))
    await cluster.finish_moves()
    await cluster.check_all_rounds(2)


@pytest.mark.parametrize("size", [2, 4])
@pytest.mark.parametrize("move", [None, Move(1, 0, 9, (), 0), Move(1, 0, None, (7,), 0)])
def test_member_of_an_even_group_does_not_count_its_own_disk_during_a_move(size, move):
    members = tuple(range(size))
    state = SimpleNamespace(groups=[StripeGroup(members, members, move)])
    context = SimpleNamespace(transport=None, is_receiving=None, node_index=size - 1)
    peers = PeerGroup(context, SimpleNamespace(state=state), 0, 1)
    # With this node, the silent ones were a quorum.
    silent_names = format_aggregator_names(range(size // 2))
    answered_names = set(peers.peer_names).difference(silent_names)
    assert not peers.is_conclusive(answered_names)
    assert peers.is_conclusive({*answered_names, silent_names[0]})


@pytest.mark.parametrize("size", range(1, 6))
def test_answers_are_conclusive_exactly_if_they_meet_each_quorum_of_each_former_group(size):
    members, leaving_indexes, own_index = tuple(range(size)), (7, 8), 9
    group = StripeGroup(members, members, Move(1, 0, own_index, leaving_indexes, 0))
    context = SimpleNamespace(transport=None, is_receiving=None, node_index=own_index)
    peers = PeerGroup(context, SimpleNamespace(state=SimpleNamespace(groups=[group])), 0, 1)
    quorums = [
        set(format_aggregator_names(quorum))
        for index in (0, *leaving_indexes)
        for quorum in combinations((index, *members[1:]), size // 2 + 1)
    ]
    for count in range(size + 3):
        for names in combinations(peers.peer_names, count):
            assert peers.is_conclusive(names) == all(item.intersection(names) for item in quorums)
