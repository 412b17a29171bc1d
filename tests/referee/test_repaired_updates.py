"""Re-executions for aggregators that have lost an update."""

import asyncio
import dataclasses
import itertools

import pytest
from msgspec.structs import force_setattr, replace

from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteRequest
from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.server.referee.evaluator import Evaluator
from roundledger.training.execution import CorruptInputError
from tests.aggregator.test_read_outages import fail_reads
from tests.referee.scenarios import fetch_task, wait_for_offences
from tests.referee.test_referee import Scenario


def test_a_correct_update_under_a_false_trace_commitment_is_returned():
    async def play_scenario(cluster, auditor):
        task = await fetch_task(cluster, 1, 1)
        header = replace(task.header.body, trace_commitment=bytes(32))
        request = ReexecuteRequest(cluster.keyed_run.sign_as(1, header), task.stripe_weights, 0)
        reply = await auditor.session.call(["referee-0"], REEXECUTE_STRIPE, request)
        return compute_merkle_root([hash_object(reply.payload)]) == header.update_digest

    assert Scenario(faulty_step=2).run(play_scenario)


async def build_request(cluster, host_index=1, round_number=1):
    task = await fetch_task(cluster, round_number, host_index)
    return ReexecuteRequest(task.header, task.stripe_weights, 0)


async def dispatch_request(cluster, request):
    return await cluster.nodes["referee-0"].service.dispatch(REEXECUTE_STRIPE, request)


def edit_executions(monkeypatch, edit_execution, edited_count):
    execute_slot, indexes = Evaluator.execute_slot, itertools.count()

    async def execute_and_edit(*arguments):
        execution = await execute_slot(*arguments)
        return edit_execution(execution) if next(indexes) < edited_count else execution

    monkeypatch.setattr(Evaluator, "execute_slot", execute_and_edit)


def corrupt_update(execution):
    return dataclasses.replace(execution, stripe_payloads=(b"wrong",), update_digest=bytes(32))


def test_request_that_changed_in_memory_counts_as_lost():
    async def play_scenario(cluster, _):
        request = await build_request(cluster)
        force_setattr(request.header.body.slot, "round_number", 9)
        with pytest.raises(UnavailableError, match="fails its checksum"):
            await dispatch_request(cluster, request)

    Scenario().run(play_scenario)


def test_one_wrong_execution_does_not_refuse_a_correct_header(monkeypatch):
    async def play_scenario(cluster, _):
        request = await build_request(cluster)
        edit_executions(monkeypatch, corrupt_update, edited_count=1)
        payload = (await dispatch_request(cluster, request)).payload
        assert compute_merkle_root([hash_object(payload)]) == request.header.body.update_digest

    Scenario().run(play_scenario)


def test_damaged_input_does_not_refuse_a_correct_header(monkeypatch):
    def raise_error(_):
        raise CorruptInputError("stripe 0 has changed", 0)

    async def play_scenario(cluster, _):
        request = await build_request(cluster)
        edit_executions(monkeypatch, raise_error, edited_count=1)
        with pytest.raises(UnavailableError, match="stripe 0 has changed"):
            await dispatch_request(cluster, request)

    Scenario().run(play_scenario)


def test_referee_that_fails_its_self_test_does_not_refuse_a_correct_header(monkeypatch):
    async def fail_self_test(_):
        raise ConfigurationError("another release is installed")

    async def play_scenario(cluster, _):
        request = await build_request(cluster)
        edit_executions(monkeypatch, corrupt_update, edited_count=100)
        with pytest.raises(UnavailableError, match="self-test"):
            await dispatch_request(cluster, request)

    monkeypatch.setattr(Evaluator, "run_self_test", fail_self_test)
    Scenario().run(play_scenario)


def test_referee_restarts_instead_of_proposing_a_damaged_verdict_without_end():
    async def play_scenario(cluster, _):
        request = await build_request(cluster)
        header = replace(request.header.body, trace_commitment=bytes(32))
        damaged = replace(request.header, body=header)
        await dispatch_request(cluster, ReexecuteRequest(damaged, request.stripe_weights, 0))
        await asyncio.sleep(5)

    with pytest.raises(ExceptionGroup) as caught:
        Scenario().run(play_scenario)
    assert caught.group_contains(CorruptMemoryError, match="RecordVerdict")


@pytest.mark.parametrize("fault", ["restart", "read_outage", "unavailable"])
def test_fake_that_a_repair_has_found_convicts_despite_a_fault(monkeypatch, fault):
    confirm_result, indexes = Evaluator.confirm_result, itertools.count()

    async def fail_first_trial(*arguments):
        if next(indexes) == 0:
            await asyncio.sleep(1)
            raise UnavailableError("the exclusions are not known yet")
        return await confirm_result(*arguments)

    async def play_scenario(cluster, auditor):
        request = await build_request(cluster, host_index=0)
        with pytest.raises(InvalidRequestError, match="false header"):
            await auditor.session.call(["referee-0"], REEXECUTE_STRIPE, request)
        if fault == "restart":
            cluster.kill_process("referee-0")
            cluster.start_node("referee-0")
        if fault == "read_outage":
            disk = cluster.disks["referee-0"]
            cluster.kill_process("referee-0")
            with fail_reads(lambda file: file._disk is disk):
                cluster.start_node("referee-0")
                await asyncio.sleep(3)
        # The referee would take over the audit after 40 s.
        return await asyncio.wait_for(wait_for_offences(cluster, 1), 10)

    monkeypatch.setattr(Evaluator, "confirm_result", fail_first_trial)
    assert list(Scenario(faulty_step=2).run(play_scenario)) == [0]
