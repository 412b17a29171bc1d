"""Sparse stripes over more aggregators than copies, on real processes."""

import asyncio
import json
import subprocess
import sys

from msgspec.structs import asdict, replace

from roundledger.harness.local_run import start_local_run
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    ClusterSettings,
    CodecSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.orders import EndRun
from roundledger.protocol.recipe import LARGE_MODEL_CODEC
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export
from tests.cluster.support import ProcessRun
from tests.simulation.loop import wait_until
from tests.support.commands import TIMEOUT_SECONDS
from tests.support.runs import TEST_TEXT

CODEC = CodecSettings(**asdict(LARGE_MODEL_CODEC))
# Any two of the four aggregators share a group.
SETTINGS = RunSettings(
    training=TrainingSettings(
        "synthetic",
        stripe_count=4,
        program_settings={"parameter_count": 40_000},
        update_codec=CODEC,
        delta_codec=CODEC,
    ),
    rounds=RoundSettings(
        round_seconds=TIMEOUT_SECONDS,
        window_seconds=0.2,
        start_host_count=3,
        seal_when_complete=True,
        history_bound=2,
    ),
    cluster=ClusterSettings(replica_count=1, aggregator_count=4, copy_count=3, beacon_length=16384),
)


def restart_with_min_free_bytes(cluster, min_free_bytes):
    for name in ("aggregator-0", "aggregator-1"):
        directory = cluster.directory.get_node_directory(name)
        config, aggregator = (
            directory.read_config(),
            AggregatorSettings(min_free_bytes=min_free_bytes),
        )
        directory.write_config(
            replace(config, settings=replace(config.settings, aggregator=aggregator))
        )
        cluster.restart_nodes(name)


async def check_full_disks_delay_rounds(test_run):
    restart_with_min_free_bytes(test_run.cluster, 2**52)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            blocker = (await test_run.connection.fetch_status()).waiting_for
            if blocker and blocker.code == "disk_space":
                break
            await asyncio.sleep(0.1)
    restart_with_min_free_bytes(test_run.cluster, 0)
    await wait_for_new_final_round(test_run)


async def wait_for_new_final_round(test_run):
    round_number = (await test_run.connection.fetch_status()).head_round + 2
    await test_run.wait_for_state(lambda state: state.final_round >= round_number)


def test_groups_survive_full_disks_and_a_replaced_member(tmp_path):
    owner = create_run(tmp_path / "run", SETTINGS, text=TEST_TEXT)

    async def run_and_export():
        async with start_local_run(owner, process_count=1, on_event=lambda _: None) as local_run:
            test_run, cluster = ProcessRun(local_run, []), local_run.cluster
            await test_run.start_hosts(3, is_auditor=True)
            await wait_for_new_final_round(test_run)
            await check_full_disks_delay_rounds(test_run)
            await cluster.wipe_node("aggregator-0")
            await wait_for_new_final_round(test_run)
            cluster.start_nodes("aggregator-0")
            await test_run.start_hosts(1)
            await test_run.wait_for_state(lambda state: state.final_commit.contribution_count == 4)
            session = test_run.connection.session
            await session.call_replica(SUBMIT_ORDER, OrderRequest(owner.sign_order(EndRun())))
            state = await test_run.wait_for_state(lambda state: state.is_run_complete)
            nodes_path, copy_count = owner.directory.nodes_path, 12 * state.final_round
            await wait_until(
                lambda: len(list(nodes_path.rglob("*.result"))) == copy_count, interval_ms=200
            )
            # The replacement now has the only reachable copy of stripe 0.
            cluster.kill_nodes("aggregator-1", "aggregator-2")
            await export_run(session, owner.run, tmp_path / "export")
            return state.final_round

    final_round = asyncio.run(run_and_export())
    assert replay_export(tmp_path / "export", reexecute=True).final_rounds == final_round


def test_the_real_size_benchmark_checks_a_rollback(tmp_path):
    options = [
        "--hosts",
        "4",
        "--parameters",
        "40000",
        "--stripes",
        "3",
        "--rounds",
        "2",
        "--cheater",
        "--late-joiner",
        "--json",
    ]
    command = [sys.executable, "-m", "benchmarks.real_size", "--directory", tmp_path, *options]
    report = json.loads(subprocess.check_output(command, timeout=TIMEOUT_SECONDS))
    assert (report["final_rounds"], report["rollback_rounds"], report["violations"]) == (2, 2, 0)
    names = "result_derived", "accepted", "committed", "next_seal"
    derived, accepted, committed, next_seal = (report["phases"][name]["half"] for name in names)
    # An observer of the ledger records the last two, and it can lag behind the hosts.
    assert derived < accepted and 0 < committed < next_seal
    assert report["server_peak_memory_bytes"] > 0
    assert report["requests"]["upload_stripe"]["count"] >= 4 * 3 * 2
