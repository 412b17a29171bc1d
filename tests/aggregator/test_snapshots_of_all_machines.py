"""Every node starts on a snapshot of its volume, and only the archive knows better."""

import asyncio

import pytest

from roundledger.protocol import orders
from roundledger.protocol.api.common import Read
from roundledger.protocol.api.reads import GET_STATUS
from roundledger.protocol.api.restores import GET_RESTORE
from tests.client.test_restores import AGGREGATOR_NAMES, RestorableRun
from tests.simulation.archive import SimulatedArchive
from tests.simulation.loop import wait_until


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


async def continue_without_archive(run, sequence_number=1):
    reply = await run.cluster.create_session("owner").call_replica(GET_RESTORE, Read())
    # `restore` would take `nonce` for a proof that the ledger has stopped.
    assert reply.nonce is None
    action = orders.ContinueInPlace(orders.RestoreId(nonce=reply.archive_nonce))
    await run.submit_order(action, sequence_number)


async def restart_nodes(cluster, names):
    for name in names:
        cluster.kill_process(name)
    for name in names:
        cluster.start_node(name)
    await wait_until(lambda: all(map(cluster.is_ready, names)))


async def wait_for_final_rounds(cluster):
    final_round = cluster.observer.state.final_round
    await cluster.wait_for_state(lambda state: state.final_round > final_round + 3, 30_000)


def list_codes(cluster, name):
    problems = cluster.processes[name].call(cluster.nodes[name]._context.problems.list_problems)
    return [item.code for item in problems]


@pytest.mark.parametrize(
    "outage_seconds",
    [
        0,
        3,
        30,
        pytest.param(
            90,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="It equals a power cut and a lost archive",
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
            await continue_without_archive(run)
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


@pytest.mark.parametrize("is_continued", [False, True])
def test_after_a_power_cut_only_finality_waits_for_the_archive_or_the_owner(is_continued):
    run = RestorableRun(round_ms=1_000, window_ms=500)
    cluster = run.cluster

    async def run_scenario():
        await start_with_snapshot(run)
        await run.submit_order(orders.Pause())
        final_round = (await cluster.wait_for_state(lambda state: not state.rounds)).final_round
        run.take_backup()
        run.restore_backup()
        with cluster.archive.fail_requests(cluster.create_random()):
            await run.submit_order(orders.Resume(), sequence_number=2)
            await asyncio.sleep(30)
            status = await cluster.create_session("owner").call_replica(GET_STATUS, Read())
            assert status.finality_waiting_for.code == "archive"
            assert status.final_round == final_round and status.head_round > final_round + 3
            if is_continued:
                await continue_without_archive(run, sequence_number=3)
                await wait_for_final_rounds(cluster)
        await wait_for_final_rounds(cluster)
        await asyncio.sleep(10)
        assert not any(list_codes(cluster, name) for name in AGGREGATOR_NAMES)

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
            await asyncio.sleep(60)  # The promised bound of the wait `archive` for such rounds.
            await cluster.wait_for_state(lambda state: state.final_round > final_round + 3, 30_000)
            await run.submit_order(orders.Pause())
        await asyncio.sleep(10)
        assert not any(list_codes(cluster, name) for name in AGGREGATOR_NAMES)

    cluster.loop.run(run_scenario())


def test_restarts_of_one_role_at_a_time_need_no_order_and_no_archive():
    run = RestorableRun(round_ms=1_000, window_ms=500)
    cluster = run.cluster

    async def run_scenario():
        await start_with_snapshot(run)
        with cluster.archive.fail_requests(cluster.create_random()):
            for names in [AGGREGATOR_NAMES, cluster.replica_names] * 2:
                await restart_nodes(cluster, names)
                await wait_for_final_rounds(cluster)
            for name in cluster.replica_names:
                await restart_nodes(cluster, [name, *AGGREGATOR_NAMES])
                await wait_for_final_rounds(cluster)

    cluster.loop.run(run_scenario())


def test_order_before_the_snapshot_does_not_replace_the_archive():
    run = RestorableRun(round_ms=1_000, window_ms=500)
    cluster = run.cluster

    async def run_scenario():
        cluster.archive = SimulatedArchive(cluster.loop, 0)
        with cluster.archive.fail_requests(cluster.create_random()):
            await run.start_run()
            await asyncio.sleep(10)
            assert cluster.observer.state.final_round == 0
            await continue_without_archive(run)
            await wait_for_final_rounds(cluster)
            run.take_backup()
            final_round = max(
                cluster.nodes[name].state.final_round for name in cluster.replica_names
            )
            run.restore_backup()
            await asyncio.sleep(30)
            assert cluster.observer.state.final_round == final_round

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
