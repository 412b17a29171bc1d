"""A referee with a list of devices."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from roundledger.client.execution.worker import ProbeSlot, VerifyProgram
from roundledger.client.execution.worker_process import WorkerProcess
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import PolicyV2
from roundledger.server.referee.confirmer import ProcessConfirmer
from roundledger.server.referee.memory import fit_settings
from roundledger.server.referee.settings import RefereeSettings
from tests.client.scenarios import create_cluster
from tests.referee.scenarios import fetch_task
from tests.support.runs import build_test_run


def test_each_pair_of_devices_serves_one_reexecution():
    recipe = build_test_run().run.manifest.recipe
    settings = fit_settings(recipe, RefereeSettings(device=" CPU,cpu, cpu,cpu,cpu,cpu"))
    assert (settings.device, settings.max_reexecutions) == (",".join(["cpu"] * 6), 3)
    with pytest.raises(ConfigurationError, match="pairs"):
        fit_settings(recipe, RefereeSettings(device="cpu,cpu,cpu"))


def test_own_executions_run_on_both_devices_at_once():
    cluster = create_cluster(policy_type=PolicyV2, replica_count=1, start_host_count=2)
    cluster.referee_settings = RefereeSettings(device="cpu,cpu,cpu,cpu")

    async def run_scenario():
        cluster.start_nodes()
        for index in range(2):
            cluster.start_participant(index)
        tasks = [await fetch_task(cluster, 1, index) for index in range(2)]
        referee = cluster.nodes["referee-0"]
        ((_, second_engine),) = referee._evaluator._extra_devices
        referee.engine.pace = first = Mock(return_value=1)
        second_engine.pace = second = Mock(return_value=1)
        executions = await asyncio.gather(
            *(
                referee._evaluator.execute_slot(x.header.body.slot, x.stripe_weights, None)
                for x in tasks
            )
        )
        assert first.call_count == second.call_count > 0
        assert [x.update_digest for x in executions] == [x.header.body.update_digest for x in tasks]

    cluster.loop.run(run_scenario())


def test_workers_spread_over_their_devices_and_test_each_first(monkeypatch):
    calls = {}

    async def start_worker(setup, worker_index):
        async def record_call(task, stripes=()):
            calls.setdefault(setup.device, []).append(type(task))
            await asyncio.sleep(0)

        return Mock(call=record_call, fetch_reply=record_call, stop=AsyncMock())

    async def call_workers():
        settings = RefereeSettings(device="cuda:0,cuda:1,cuda:2,cuda:3")
        confirmer = ProcessConfirmer(build_test_run().run, settings)
        await asyncio.gather(*(confirmer._call_worker(ProbeSlot(0)) for _ in range(4)))

    monkeypatch.setattr(WorkerProcess, "start", start_worker)
    asyncio.run(call_workers())
    assert calls == {name: [VerifyProgram, ProbeSlot, ProbeSlot] for name in ("cuda:1", "cuda:3")}
