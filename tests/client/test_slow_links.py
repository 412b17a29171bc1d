"""A client moves each payload once, through new rounds, restarts and outages."""

import asyncio
from contextlib import suppress
from random import Random
from unittest.mock import Mock

import pytest

from roundledger.client.calls.session import Session
from roundledger.client.download.lineage import Version
from roundledger.client.download.transfers import Downloader
from roundledger.client.download.weights_files import WeightsFiles
from roundledger.client.duties.context import RunResources
from roundledger.ledger.duties import build_assignment
from roundledger.network.bandwidth import BandwidthLimit
from roundledger.protocol.api.mirror import LOCATE_DELTA, MirrorLocation
from roundledger.protocol.api.stripes import UPLOAD_STRIPE
from roundledger.protocol.digests import hash_object
from roundledger.server.aggregator.serve.downloads import select_range
from roundledger.training.layout import get_delta_bytes
from roundledger.training.registry import build_recipe
from tests.client.scenarios import ROUND_MS, create_cluster
from tests.client.test_transfers import WEIGHTS_BYTES, scenario
from tests.simulation.disk import MemoryDisk
from tests.simulation.loop import SimulatedLoop
from tests.support.runs import TEST_TEXT

__all__ = ["scenario"]


def test_delta_that_outlasts_its_caller_is_requested_once(scenario):
    scenario.wait_for_assignment(2)
    [digest] = build_assignment(scenario.cluster.observer.state, 0).stripe_deltas
    scenario.transport.delays_seconds["get_delta"], scenario.session.min_hedge_ms = 2.5, 9000

    async def fetch_with_interruptions():
        with scenario.downloader:
            for _ in range(3):
                with suppress(TimeoutError):
                    return await asyncio.wait_for(scenario.downloader.fetch_delta(0, 1, digest), 1)
        return b""

    assert len(scenario.run(fetch_with_interruptions())) == scenario.delta_bytes
    assert scenario.transport.byte_counts == {"get_delta": scenario.delta_bytes}


def test_restart_resumes_a_snapshot_with_merged_ranges(scenario):
    assignment, disk, errors = scenario.wait_for_assignment(3), MemoryDisk(0), []
    download = scenario.downloader.plan_weights(0, 2, assignment.stripe_weights[0])
    download.merge_ranges(WEIGHTS_BYTES // 4)
    scenario.run(scenario.downloader.complete_download(download))
    del download.ranges[WEIGHTS_BYTES // 4]
    old, new = (RunResources(scenario.cluster.run, ()) for _ in range(2))
    old.weights_cache.set_partial_snapshot(0, Version(2, assignment.base_digest), download)
    with suppress(TimeoutError):
        scenario.run(asyncio.wait_for(WeightsFiles(disk, old).run(errors.append), 0.1))
    scenario.run(WeightsFiles(disk, new).restore_stripes())
    scenario.cache = new.weights_cache
    scenario.transport.byte_counts.clear()
    scenario.load_assignment(assignment)
    assert scenario.transport.byte_counts == {"get_weights": WEIGHTS_BYTES // 4} and not errors


@pytest.mark.parametrize("is_damaged", [False, True])
def test_restart_resumes_a_snapshot(scenario, is_damaged):
    disk, errors, byte_counts = MemoryDisk(0), [], scenario.transport.byte_counts
    assignment = scenario.wait_for_assignment(7, epoch=1)
    scenario.transport.delays_seconds["get_weights"] = 0.5

    async def run_volunteer(timeout_seconds):
        resources = RunResources(scenario.cluster.run, ())
        files = WeightsFiles(disk, resources)
        await files.restore_stripes()
        load = resources.weights_cache.load_assignment(scenario.downloader, assignment)
        tasks = [asyncio.create_task(item) for item in (load, files.run(errors.append))]
        finished_tasks, _ = await asyncio.wait(tasks, timeout=timeout_seconds)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        return [task.result().digest for task in finished_tasks]

    assert scenario.run(run_volunteer(2.2)) == []
    assert byte_counts["get_weights"] > WEIGHTS_BYTES / 2
    if is_damaged:
        disk.flip_bit(offset=WEIGHTS_BYTES // 4)
    assert scenario.run(run_volunteer(4.7)) == [assignment.base_digest]
    assert byte_counts["get_weights"] == WEIGHTS_BYTES + is_damaged * WEIGHTS_BYTES // 16
    assert [name.rpartition(".")[2] for name in disk.copy_image()] == ["stripe"] and not errors


@pytest.mark.parametrize("fault", ["full disks", "no leader"])
@pytest.mark.parametrize("seed", range(3))
def test_update_is_not_resent_during_an_outage(fault, seed):
    recipe = build_recipe("synthetic", {"parameter_count": 8192}, TEST_TEXT)
    cluster, payload_sizes = create_cluster(seed, recipe=recipe, start_host_count=1), []

    def start_outage(source, target, endpoint, message_type, data):
        if endpoint is UPLOAD_STRIPE and message_type is endpoint.request_type:
            if not payload_sizes:
                set_outage(True)
            payload_sizes.append(len(data))
        return data

    def set_outage(is_active):
        if fault == "full disks":
            for name in ("aggregator-0", "aggregator-1"):
                cluster.disks[name].capacity_bytes = 0 if is_active else 2**40
        elif is_active:
            cluster.network.partition(
                *([name] for name in cluster.run.manifest.list_replica_names())
            )
        else:
            cluster.network.heal()

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await asyncio.sleep(10 * ROUND_MS / 1000)
        assert len(payload_sizes) > 10
        set_outage(False)
        await cluster.wait_for_state(lambda state: state.rounds and state.rounds[1].contributions)

    cluster.network.message_editors.append(start_outage)
    cluster.loop.run(run_scenario())
    # The second, if any, follows the end of the outage.
    assert sum(size > 8192 for size in payload_sizes) <= 2


def test_hedged_copies_do_not_keep_a_slow_link_from_every_deadline():
    """One copy takes 70% of a round, and shows no progress meanwhile."""
    recipe = build_recipe("synthetic", {"parameter_count": 8192}, TEST_TEXT)
    cluster = create_cluster(recipe=recipe, start_host_count=2, last_round=8)
    create_transport, tick_count, active_copies = cluster.network.create_transport, 70, set()

    async def share_link():
        active_copies.add(task := asyncio.current_task())
        try:
            sent_count = 0
            while sent_count < tick_count:
                await asyncio.sleep(ROUND_MS / 100_000)
                sent_count += 1 / len(active_copies)
        finally:
            active_copies.remove(task)

    class SlowUplink:
        def __init__(self, source_name):
            self._inner = create_transport(source_name)

        async def call(self, node_name, endpoint, request, *, timeout_ms):
            if endpoint is UPLOAD_STRIPE and request.payload:
                await share_link()
            return await self._inner.call(node_name, endpoint, request, timeout_ms=timeout_ms)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.network.create_transport = SlowUplink
        cluster.start_participant(1)
        return await cluster.wait_for_state(lambda state: state.is_run_complete)

    assert cluster.loop.run(run_scenario()).participants[1].credited_round_count >= 6


def test_ranges_in_flight_hold_at_most_two_seconds_of_the_download_limit():
    recipe = build_recipe("synthetic", {"parameter_count": 2_000_000}, TEST_TEXT)
    manifest = Mock(recipe=recipe, stripe_groups=((0,),), policy=Mock(round_ms=90_000))
    limit, requested_bytes = BandwidthLimit(250_000), []

    async def record_request(node_name, endpoint, request, *, timeout_ms):
        if endpoint is LOCATE_DELTA:
            return MirrorLocation()
        requested_bytes.append(request.max_bytes)
        return await asyncio.Event().wait()

    downloader = Downloader(Session(Mock(call=record_request), (), Random(0)), manifest, limit)
    with pytest.raises(TimeoutError):
        SimulatedLoop().run(asyncio.wait_for(downloader.fetch_delta(0, 1, bytes(32)), 0.1))
    assert 0 < sum(requested_bytes) <= 2 * limit.bytes_per_second


@pytest.mark.parametrize("bytes_per_second", [1_000, 250_000, 10**9])
def test_download_under_a_limit_requests_each_byte_once(bytes_per_second):
    recipe = build_recipe("synthetic", {"parameter_count": 2_000_000}, TEST_TEXT)
    manifest = Mock(recipe=recipe, stripe_groups=((0,),), policy=Mock(round_ms=90_000))
    delta, requested_bytes = Random(0).randbytes(get_delta_bytes(recipe, 0)), []

    async def read_range(node_name, endpoint, request, *, timeout_ms):
        if endpoint is LOCATE_DELTA:
            return MirrorLocation()
        requested_bytes.append(request.max_bytes)
        return select_range(request, delta)

    session = Session(Mock(call=read_range), (), Random(0))
    downloader = Downloader(session, manifest, BandwidthLimit(bytes_per_second))
    assert SimulatedLoop().run(downloader.fetch_delta(0, 1, hash_object(delta))) == delta
    assert sum(requested_bytes) == len(delta)
