"""Every node starts on a snapshot of its volume, and only the archive knows better."""

import asyncio

import pytest

from roundledger.protocol import orders
from tests.client.test_restores import AGGREGATOR_NAMES, RestorableRun
from tests.simulation.archive import SimulatedArchive


async def start_with_snapshot(run):
    """Return the snapshot's final round, once the archive has later rounds."""
    cluster = run.cluster
    cluster.archive = SimulatedArchive(cluster.loop, 0)
    await run.start_run()
    await cluster.wait_for_state(lambda state: state.final_round >= 2)
    run.take_backup()
    final_round = max(cluster.nodes[name].state.final_round for name in cluster.replica_names)
    await cluster.wait_for_state(lambda state: state.final_round >= final_round + 5)
    return final_round


def list_codes(cluster, name):
    problems = cluster.processes[name].call(cluster.nodes[name]._context.problems.list_problems)
    return [item.code for item in problems]


@pytest.mark.parametrize(
    "outage_seconds",
    [
        0,
        3,
        pytest.param(
            30,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="Finality does not wait for the archive"
            ),
        ),
    ],
)
def test_ledger_behind_the_archive_finalizes_nothing(outage_seconds):
    run = RestorableRun(round_ms=1_000, window_ms=500)
    cluster = run.cluster

    async def run_scenario():
        final_round = await start_with_snapshot(run)
        run.restore_backup()
        with cluster.archive.fail_requests(cluster.create_random()):
            await asyncio.sleep(outage_seconds)
        await asyncio.sleep(30)
        assert cluster.observer.state.final_round == final_round
        for name in AGGREGATOR_NAMES:
            # `restore` reads the weights from such nodes.
            assert "ledger_contradiction" in list_codes(cluster, name) and cluster.is_ready(name)

    cluster.loop.run(run_scenario())


def test_late_archive_contradicts_although_the_first_round_agrees():
    run = RestorableRun(round_ms=1_000, window_ms=500)
    cluster = run.cluster

    async def run_scenario():
        final_round = await start_with_snapshot(run)
        await cluster.wait_for_state(lambda state: state.final_round >= final_round + 30, 60_000)
        run.restore_backup()
        with cluster.archive.fail_requests(cluster.create_random()):
            await asyncio.sleep(3)
            assert cluster.observer.state.final_round == final_round
            await cluster.wait_for_state(lambda state: state.final_round > final_round)
        await asyncio.sleep(30)
        assert cluster.observer.state.final_round < final_round + 15
        assert all("ledger_contradiction" in list_codes(cluster, name) for name in AGGREGATOR_NAMES)

    cluster.loop.run(run_scenario())


def test_ledger_behind_the_archive_takes_no_order():
    run = RestorableRun(round_ms=1_000, window_ms=500)
    cluster = run.cluster

    async def run_scenario():
        await start_with_snapshot(run)
        run.restore_backup()
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(run.submit_order(orders.Pause()), 20)
        assert not cluster.observer.state.orders

    cluster.loop.run(run_scenario())


def test_power_cut_needs_no_order_and_no_archive():
    run = RestorableRun(round_ms=1_000, window_ms=500)
    cluster = run.cluster

    async def run_scenario():
        await start_with_snapshot(run)
        run.take_backup()
        final_round = cluster.observer.state.final_round
        run.restore_backup()
        with cluster.archive.fail_requests(cluster.create_random()):
            await cluster.wait_for_state(lambda state: state.final_round > final_round + 3, 30_000)
            await run.submit_order(orders.Pause())
        await asyncio.sleep(10)
        assert not any(list_codes(cluster, name) for name in AGGREGATOR_NAMES)

    cluster.loop.run(run_scenario())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It equals a power cut")
def test_snapshot_that_nobody_can_expose_finalizes_nothing():
    run = RestorableRun(round_ms=1_000, window_ms=500)
    cluster = run.cluster

    async def run_scenario():
        final_round = await start_with_snapshot(run)
        cluster.archive.objects.clear()
        run.restore_backup()
        await asyncio.sleep(10)
        return cluster.observer.state.final_round - final_round

    assert cluster.loop.run(run_scenario()) == 0
