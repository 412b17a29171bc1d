"""Running participants continue, unconvicted, after every node is restored from a backup."""

import asyncio
from contextlib import suppress
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from roundledger.client.calls.reader import Reader
from roundledger.harness.observer import LedgerObserver
from roundledger.protocol import orders
from roundledger.protocol.api.participation import (
    SUBMIT_ORDER,
    OrderRequest,
)
from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.replies import RequestError
from roundledger.protocol.rpc import Service
from roundledger.protocol.takedowns import ChunkRange
from tests.client.scenarios import ROUND_MS, build_decoder_recipe, create_cluster
from tests.simulation.loop import wait_until
from tests.support.convictions import get_convictions


class RestorableRun:
    """Its only auditor is the referee. It takes a backup once round 1 is committed."""

    def __init__(self, recipe=None, **policy_fields):
        self.cluster = create_cluster(
            recipe=recipe, policy_type=PolicyV2, start_host_count=1, **policy_fields
        )
        self._images = {}

    async def start_run(self):
        cluster = self.cluster
        cluster.start_nodes()
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.head_round)
        self.take_backup()

    def take_backup(self):
        self._images = {name: disk.copy_image() for name, disk in self.cluster.disks.items()}

    def restore_backup(self, is_replicas_only=False):
        cluster = self.cluster
        for name, image in self._images.items():
            cluster.kill_process(name)
            if is_replicas_only and not name.startswith("replica"):
                cluster.disks[name].delete_file("ledger.anchor")
            else:
                cluster.disks[name].restore_image(image)
        cluster.observer = LedgerObserver(cluster.run, Reader(cluster.create_session("observer")))
        cluster.start_nodes()

    async def submit_order(self, action, sequence_number=1):
        cluster = self.cluster
        order = orders.Order(sequence_number, action)
        request = OrderRequest(cluster.keyed_run.owner_key.sign(cluster.run.run_id, order))
        await cluster.create_session("owner").call_replica(SUBMIT_ORDER, request)

    async def exclude_data(self):
        dataset = self.cluster.run.manifest.recipe.dataset
        chunk_count = dataset.byte_count // dataset.chunk_bytes
        await self.submit_order(orders.ExcludeData((ChunkRange(0, chunk_count - 1),), chunk_count))

    async def wait_for_credit(self, participant_index, round_count):
        def is_decided(state):
            participant = state.participants.get(participant_index)
            is_credited = participant and participant.credited_round_count >= round_count
            return is_credited or get_convictions(state)

        state = await self.cluster.wait_for_state(is_decided, timeout_ms=15 * ROUND_MS)
        assert not get_convictions(state)


def test_participants_continue_on_a_shorter_ledger_and_enroll_again():
    run = RestorableRun()

    async def run_scenario():
        await run.start_run()
        run.cluster.start_participant(1)
        await run.cluster.wait_for_state(lambda state: state.head_round >= 30)
        run.restore_backup()
        for participant_index in (0, 1):
            await run.wait_for_credit(participant_index, 3)

    run.cluster.loop.run(run_scenario())


@pytest.mark.parametrize("is_noticed", [True, False])
@pytest.mark.parametrize(("before", "after"), [(True, False), (True, True), (False, True)])
def test_host_trains_on_the_exclusions_of_the_restored_ledger(before, after, is_noticed):
    """`before` and `after` say whether the owner excludes data on that side of the restore."""
    run = RestorableRun(build_decoder_recipe())
    cluster = run.cluster

    async def run_scenario():
        await run.start_run()
        await cluster.wait_for_state(lambda state: state.head_round >= 3)
        if before:
            await run.exclude_data()
        await cluster.wait_for_state(lambda state: state.head_round >= 6)
        await asyncio.sleep(ROUND_MS / 2000)
        host, log_index = cluster.participants[0], cluster.observer.state.log_index
        host.pause()
        run.restore_backup()
        if after:
            await run.exclude_data()
        sequence_number = 1
        while not is_noticed and cluster.observer.state.log_index <= log_index + 10:
            sequence_number += 1
            await run.submit_order(orders.Resume(), sequence_number)
        host.resume()
        await run.wait_for_credit(0, 8)

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("is_exclusion_lost", [True, False])
@pytest.mark.parametrize("is_digest_removed", [False, True])
@pytest.mark.parametrize("arrival", ["at the start", "before the round", "in the round"])
def test_header_of_a_lost_history_is_neither_a_fake_nor_an_equivocation(
    arrival, is_digest_removed, is_exclusion_lost
):
    """Round 4 has exclusions in one history only. Anybody can submit its lost upload again."""
    run, uploads = RestorableRun(build_decoder_recipe()), []
    cluster, dispatch = run.cluster, Service.dispatch

    async def record_upload(service, endpoint, request):
        if endpoint is UPLOAD_STRIPE and request.header.body.slot.round_number == 4:
            uploads.append(request)
        return await dispatch(service, endpoint, request)

    async def submit_upload(upload, moment):
        if moment != arrival:
            return
        request = replace(upload, min_log_index=0)
        if is_digest_removed:
            header = replace(upload.header, signature=upload.header.signature[:64])
            request = replace(request, header=header)
        await asyncio.sleep(0.02)
        with suppress(RequestError):
            transport = cluster.network.create_transport("late")
            await transport.call("aggregator-0", UPLOAD_STRIPE, request, timeout_ms=ROUND_MS)

    async def run_scenario():
        await run.start_run()
        await cluster.wait_for_state(lambda state: state.last_opened_round == 3)
        if is_exclusion_lost:
            await run.exclude_data()
        await cluster.wait_for_state(lambda state: state.head_round == 4)
        cluster.kill_process("participant-0")
        run.restore_backup()
        upload = uploads[0]
        await submit_upload(upload, "at the start")
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.last_opened_round == 3)
        await asyncio.sleep(ROUND_MS / 4000)
        cluster.kill_process("participant-0")
        await submit_upload(upload, "before the round")
        if not is_exclusion_lost:
            await run.exclude_data()
        await cluster.wait_for_state(lambda state: state.last_opened_round == 4)
        await submit_upload(upload, "in the round")
        cluster.start_participant(0)
        await run.wait_for_credit(0, 5)
        old, new = upload.header.body, uploads[-1].header.body
        assert old.slot == new.slot and old != new

    with patch.object(Service, "dispatch", record_upload):
        cluster.loop.run(run_scenario())


def test_aggregator_that_starts_late_does_not_submit_the_uploads_of_a_lost_history():
    """Only the replicas are restored, so the aggregators still hold those."""
    run = RestorableRun(build_decoder_recipe(), window_ms=60 * ROUND_MS)
    cluster = run.cluster

    async def run_scenario():
        await run.start_run()
        await cluster.wait_for_state(lambda state: state.last_opened_round == 3)
        await run.exclude_data()
        await cluster.wait_for_state(lambda state: state.head_round == 4)
        cluster.kill_process("participant-0")
        run.restore_backup(is_replicas_only=True)
        cluster.kill_process("aggregator-0")
        cluster.start_participant(0)
        await cluster.wait_for_state(lambda state: state.last_opened_round == 3)
        await asyncio.sleep(ROUND_MS / 4000)
        cluster.kill_process("participant-0")
        await cluster.wait_for_state(lambda state: state.last_opened_round == 4)
        cluster.start_node("aggregator-0")
        await asyncio.sleep(ROUND_MS / 1000)
        cluster.start_participant(0)
        state = await cluster.wait_for_state(lambda s: s.head_round >= 6 or s.convictions)
        assert not get_convictions(state)

    cluster.loop.run(run_scenario())


def test_followers_return_to_the_latest_ledger_from_a_rejected_one():
    run = RestorableRun()
    cluster = run.cluster
    cluster.allows_restarts = True

    async def run_scenario():
        await run.start_run()
        await cluster.wait_for_state(lambda state: state.final_round >= 4)
        replica_names = cluster.run.manifest.list_replica_names()
        images = {name: cluster.disks[name].copy_image() for name in replica_names}
        run.restore_backup(is_replicas_only=True)
        await asyncio.sleep(10)
        for name, image in images.items():
            cluster.kill_process(name)
            cluster.disks[name].restore_image(image)
            cluster.start_node(name)
        await asyncio.sleep(10)
        assert all(map(cluster.is_ready, cluster.node_names))
        assert cluster.nodes["referee-0"].state.final_round >= 6

    cluster.loop.run(run_scenario())


AGGREGATOR_NAMES = "aggregator-0", "aggregator-1", "aggregator-2"


def copy_replicas(cluster):
    names = cluster.run.manifest.list_replica_names()
    return {name: cluster.disks[name].copy_image() for name in names}


async def restore_nodes(cluster, images):
    for name, image in images.items():
        cluster.kill_process(name)
        cluster.disks[name].restore_image(image)
        cluster.start_node(name)
    await asyncio.sleep(8)


async def follow_restored_replicas(run, lagging_name, absent_names, is_empty=False):
    """Start a lagging follower on a backup of the replicas. Return the replicas' latest images."""
    cluster = run.cluster
    await run.start_run()
    await wait_until(lambda: "ledger.anchor" in cluster.disks[lagging_name].list_files())
    cluster.kill_process(lagging_name)
    if is_empty:
        cluster.disks[lagging_name].wipe()
    backups = copy_replicas(cluster)
    final_round = 4 if lagging_name in AGGREGATOR_NAMES else 0  # Only the referee audits.
    await cluster.wait_for_state(
        lambda state: state.head_round >= 4 and state.final_round >= final_round
    )
    images = copy_replicas(cluster)
    for name in absent_names:
        cluster.kill_process(name)
    await restore_nodes(cluster, backups)
    cluster.start_node(lagging_name)
    await asyncio.sleep(5)
    return images


@pytest.mark.parametrize("starts_first", [False, True])
@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("lagging_name", ["aggregator-0", "referee-0"])
def test_lagging_follower_does_not_stay_on_wrongly_restored_replicas(
    starts_first, is_empty, is_restarted, lagging_name
):
    run = RestorableRun()
    cluster = run.cluster
    cluster.allows_restarts = starts_first
    absent_names = [name for name in AGGREGATOR_NAMES if starts_first and name != lagging_name]

    async def run_scenario():
        images = await follow_restored_replicas(run, lagging_name, absent_names, is_empty)
        for name in absent_names:
            cluster.start_node(name)
        if is_restarted:
            images[lagging_name] = cluster.disks[lagging_name].copy_image()
        await restore_nodes(cluster, images)
        assert all(map(cluster.is_ready, cluster.node_names))
        assert cluster.restarted_names in ([], [lagging_name])

        cluster.kill_process("aggregator-1")  # Finality now needs the lagging node.
        last_round = cluster.nodes["replica-0"].state.head_round + 2
        state = await cluster.wait_for_state(lambda state: state.final_round >= last_round)
        assert not get_convictions(state)

    cluster.loop.run(run_scenario())


def test_follower_keeps_an_unverified_anchor_until_the_run_accepts_another_ledger():
    run = RestorableRun()

    async def run_scenario():
        images = await follow_restored_replicas(run, "aggregator-0", AGGREGATOR_NAMES[1:])
        await restore_nodes(run.cluster, images)
        assert not run.cluster.is_ready("aggregator-0")

    run.cluster.loop.run(run_scenario())


@pytest.mark.parametrize("kept_name", ["aggregator-0", "referee-0"])
def test_follower_keeps_a_verified_anchor_although_every_other_node_is_restored(kept_name):
    run = RestorableRun()
    cluster = run.cluster

    async def run_scenario():
        await run.start_run()
        backups = {name: disk.copy_image() for name, disk in cluster.disks.items()}
        del backups[kept_name]
        await restore_nodes(cluster, copy_replicas(cluster))
        await cluster.wait_for_state(lambda state: state.final_round >= 4)
        await restore_nodes(cluster, backups)
        assert [name for name in cluster.node_names if not cluster.is_ready(name)] == [kept_name]

    cluster.loop.run(run_scenario())


def test_ledger_that_aggregators_without_anchors_reject_confirms_no_order():
    run = RestorableRun()

    async def run_scenario():
        await run.start_run()
        await run.cluster.wait_for_state(lambda state: state.final_round >= 4)
        run.restore_backup(is_replicas_only=True)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(run.submit_order(orders.Revoke((0,))), 15)

    run.cluster.loop.run(run_scenario())
