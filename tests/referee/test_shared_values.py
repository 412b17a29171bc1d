"""A wrong value that outlasts one execution of a referee decides nothing."""

import asyncio
import copy
from contextvars import ContextVar

import pytest

from roundledger.client.calls.reader import Reader
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.api.nodes import REEXECUTE_STRIPE
from roundledger.protocol.errors import CorruptMemoryError
from roundledger.protocol.manifest import MILLION, PolicyV2
from roundledger.protocol.replies import UnavailableError
from roundledger.server.referee import evaluator, losses
from roundledger.training.dataset import WholeDataset
from roundledger.training.decoder.program import DecoderProgram
from roundledger.training.sequential import SequentialRun
from tests.client.scenarios import (
    assert_final_lineage,
    build_decoder_recipe,
    create_cluster,
    wait_for_completion,
)
from tests.referee.scenarios import fetch_task
from tests.referee.test_mistakes import (
    HOSTS,
    create_audited_cluster,
    edit_slot,
    list_problems,
    run_cluster,
)
from tests.referee.test_referee import Scenario
from tests.referee.test_repaired_updates import build_request, dispatch_request
from tests.simulation.confirmer import SimulatedConfirmer
from tests.simulation.loop import wait_until
from tests.support.convictions import get_convictions
from tests.support.runs import TEST_TEXT

IS_WORKER = ContextVar("is_worker", default=False)


@pytest.fixture(autouse=True)
def mark_workers(monkeypatch):
    def create_method(original):
        async def call_as_worker(*arguments):
            token = IS_WORKER.set(True)
            try:
                return await original(*arguments)
            finally:
                IS_WORKER.reset(token)

        return call_as_worker

    for name in ("execute_slot", "measure_loss"):
        monkeypatch.setattr(
            SimulatedConfirmer, name, create_method(getattr(SimulatedConfirmer, name))
        )


def restart_after_errors(cluster):
    """Return a list that receives the name of each node that restarts for a wrong value."""
    names, run_node = [], cluster.run_node

    async def restart_node(name):
        cluster.kill_process(name, loses_power=False)
        cluster.start_node(name)

    async def run_until_error(name, node):
        try:
            await run_node(name, node)
        except* CorruptMemoryError:
            names.append(name)
            cluster.loop.create_process("supervisor").start(restart_node(name))

    cluster.run_node = run_until_error
    return names


def corrupt_referee(monkeypatch, is_active):
    def edit_seed(name, seed):
        return ~seed if name == "referee-0" and not IS_WORKER.get() and is_active() else seed

    edit_slot(monkeypatch, edit_seed)


@pytest.mark.parametrize("is_built_in", [True, False])
def test_wrong_program_object_restarts_the_referee_and_strikes_nothing(monkeypatch, is_built_in):
    monkeypatch.setattr(evaluator, "is_built_in", lambda _: is_built_in)
    restarts = restart_after_errors(cluster := create_audited_cluster())
    corrupt_referee(monkeypatch, lambda: not restarts)
    state, problems = run_cluster(cluster, is_auditor=False)
    assert (restarts, problems) == (["referee-0"], {}) and not get_convictions(state)
    assert_final_lineage(cluster, [HOSTS] * 3)


def test_plugin_that_differs_only_in_the_referee_varies_after_one_restart(monkeypatch):
    monkeypatch.setattr(evaluator, "is_built_in", lambda _: False)
    restarts = restart_after_errors(cluster := create_audited_cluster())
    corrupt_referee(monkeypatch, lambda: True)
    state, problems = run_cluster(cluster, is_auditor=False)
    assert restarts == ["referee-0"] and "varying_result" in problems
    assert not get_convictions(state)
    assert_final_lineage(cluster, [HOSTS, (1, 2), HOSTS])


def test_faulty_device_strikes_nothing_after_the_restart(monkeypatch):
    restarts, repairs = restart_after_errors(cluster := create_audited_cluster()), []
    corrupt_referee(monkeypatch, lambda: not repairs)

    async def repair_device(cluster):
        await wait_until(lambda: restarts and "execution_failed" in list_problems(cluster))
        repairs.append(list_problems(cluster)["execution_failed"])
        return await wait_for_completion(cluster)

    run_cluster(cluster, repair_device, is_auditor=False)
    assert restarts == ["referee-0"] and "also after a restart" in repairs[0]
    assert_final_lineage(cluster, [HOSTS] * 3)


def test_wrong_program_object_gives_no_lost_update_up(monkeypatch):
    async def play_scenario(cluster, _):
        request = await build_request(cluster, host_index=0, round_number=2)
        transport = cluster.network.create_transport("aggregator-0")
        with pytest.raises(UnavailableError):
            await transport.call("referee-0", REEXECUTE_STRIPE, request, timeout_ms=5_000)
        await wait_until(lambda: restarts and cluster.is_ready("referee-0"))
        assert (await dispatch_request(cluster, request)).payload

    restarts = restart_after_errors((scenario := Scenario(last_round=2)).cluster)
    corrupt_referee(monkeypatch, lambda: not restarts)
    scenario.run(play_scenario)


def test_run_id_that_both_executions_share_convicts_no_honest_host():
    async def play_scenario(cluster, auditor):
        await fetch_task(cluster, 1, 1)
        referee = cluster.nodes["referee-0"]
        run, wrong_id = copy.copy(cluster.run), bytes(32)
        referee._follower._constants.add_values(manifest=run)
        object.__setattr__(run, "run_id", wrong_id)
        referee._evaluator._run, referee.confirmer.run_id = run, wrong_id
        auditor.program = corrupt_operation(auditor.program, 0, 0)
        await auditor.open_challenge(1, 1)
        await cluster.wait_for_state(get_convictions)
        assert list(get_convictions(cluster.observer.state)) == [auditor.index]

    restarts = restart_after_errors((scenario := Scenario()).cluster)
    scenario.run(play_scenario)
    assert restarts == ["referee-0"]


@pytest.mark.parametrize("factor", [0.5, 1.005, 2, float("nan")])
@pytest.mark.parametrize("wrong_process", ["referee", "plugin_referee", "worker"])
def test_one_wrong_evaluation_logs_no_loss(monkeypatch, wrong_process, factor):
    cluster = create_cluster(recipe=build_decoder_recipe(), policy_type=PolicyV2, last_round=1)
    oracle = SequentialRun(cluster.run.manifest.recipe, dataset := WholeDataset(TEST_TEXT))
    oracle.advance_round([0])
    loss, restarts = (
        oracle.program.compute_loss(oracle.weights, dataset),
        restart_after_errors(cluster),
    )
    worker_factors = iter([factor] * (wrong_process == "worker"))

    def compute_loss(*_):
        if IS_WORKER.get():
            return loss * next(worker_factors, 1)
        return loss if restarts or wrong_process == "worker" else loss * factor

    async def fetch_loss():
        cluster.start_nodes()
        cluster.start_participant(0)
        await wait_for_completion(cluster)
        await asyncio.sleep(5)
        return (
            await Reader(cluster.create_session("reader")).fetch_round(1)
        ).summary.loss_micronats

    monkeypatch.setattr(DecoderProgram, "compute_loss", compute_loss)
    monkeypatch.setattr(losses, "is_built_in", lambda _: wrong_process != "plugin_referee")
    assert cluster.loop.run(fetch_loss()) == round(MILLION * loss)
    assert len(restarts) == (wrong_process == "referee" and factor != 1.005)
