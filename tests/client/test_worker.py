"""The referee's worker and its caller. Both run in this process, so that mutants reach them."""

import asyncio
import errno
import io
import sys
from functools import cache
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.client.execution import worker
from roundledger.client.execution.worker import ExecuteSlot, VerifyProgram, VerifyProof, WorkerReply
from roundledger.client.execution.worker_process import WorkerProcess
from roundledger.harness.faulty_program import corrupt_operation
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.manifest import PolicyV2
from roundledger.server.referee import confirmer
from roundledger.server.referee.settings import RefereeSettings
from roundledger.training.execution import ExecutionFailedError
from roundledger.training.graph import serialize_value
from tests.client.scenarios import SMALL_DECODER
from tests.simulation.loop import SimulatedLoop
from tests.support.games import CHALLENGER, EXECUTOR, GameFixture, play_game
from tests.support.runs import build_test_run


@cache
def get_fixture():
    return GameFixture("decoder", SMALL_DECODER, stripe_count=2)


def encode_frames(*frames):
    return b"".join(len(frame).to_bytes(worker.LENGTH_BYTES) + frame for frame in frames)


@pytest.fixture
def run_worker(monkeypatch, tmp_path):
    def run_task(task, stripes=(), manifest=None):
        setup = worker.Setup(manifest or get_fixture().run.manifest, "cpu")
        data = encode_frames(encode(setup), encode(worker.WorkerRequest(task)), *stripes)
        with (tmp_path / "replies").open("w+b") as output, monkeypatch.context() as patch:
            patch.setattr(sys, "stdin", SimpleNamespace(buffer=io.BytesIO(data)))
            patch.setattr(sys, "stdout", output)
            patch.setattr(sys, "stderr", output)
            patch.setattr(worker.os, "fdopen", lambda *_: output)
            patch.setattr(worker.os, "dup", Mock())
            worker.main()
            output.seek(worker.LENGTH_BYTES)
            return decode(output.read(), WorkerReply)

    return run_task


def test_worker_executes_a_slot_only_on_its_base(run_worker):
    fixture = get_fixture()
    dataset, slot, weights = fixture.dataset, fixture.slot, fixture.weights
    byte_ranges = fixture.program.get_data_ranges(slot.round_number, slot.host_index)
    chunks = tuple((index, dataset.get_chunk(index)) for index in dataset.list_chunks(byte_ranges))
    task = ExecuteSlot(slot, weights.stripe_digests, chunks)
    stripes = [bytes(serialize_value(stripe)) for stripe in weights.get_stripes()]
    expected = fixture.compute_result(fixture.program)
    assert run_worker(task, stripes).digests == (expected.update_digest, expected.trace_commitment)
    reply = run_worker(task, [stripes[0], bytes(len(stripes[1]))])
    assert (reply.digests, bool(reply.error), reply.is_program_defect) == ((), True, False)


def test_worker_awaits_no_stripes_for_a_program_that_reads_no_weights(run_worker):
    fixture = GameFixture("synthetic", {})
    assert not fixture.program.reads_weights
    task = ExecuteSlot(fixture.slot, fixture.weights.stripe_digests, ())
    reply = run_worker(task, manifest=fixture.run.manifest)
    assert reply.digests[0] == fixture.compute_result(fixture.program).update_digest


def test_worker_verifies_a_fraud_proof(run_worker):
    fixture = get_fixture()
    faulty_program = corrupt_operation(fixture.program, 0, 0)
    [proof] = play_game(*fixture.create_game(faulty_program, fixture.program)).fraud_proofs
    errors = [
        run_worker(VerifyProof(proof, fixture.public_keys[index])).error
        for index in (EXECUTOR, CHALLENGER)
    ]
    assert errors[0] is None and "signature" in errors[1]


def test_worker_refuses_another_release_of_the_program(run_worker):
    run = build_test_run(PolicyV2(), recipe=get_fixture().run.manifest.recipe).run
    reply = run_worker(VerifyProgram(), manifest=replace(run.manifest, program_digest=bytes(32)))
    assert "behaves differently" in reply.error


@pytest.mark.parametrize("is_program_defect", [False, True])
def test_worker_reports_whether_the_program_caused_a_failure(
    run_worker, monkeypatch, is_program_defect
):
    error = ExecutionFailedError("it raised", is_program_defect)
    monkeypatch.setattr(worker, "verify_installed_program", Mock(side_effect=error))
    assert run_worker(VerifyProgram()) == WorkerReply((), "it raised", is_program_defect)


def create_process(output=b"", *, has_exited=False):
    stdout = asyncio.StreamReader()
    stdout.feed_data(output)
    if has_exited:
        stdout.feed_eof()
    return Mock(stdin=Mock(drain=AsyncMock()), stdout=stdout, wait=AsyncMock())


@pytest.mark.parametrize(
    ("replies", "expected_message", "is_program_defect"),
    [([WorkerReply((), "it raised", True)], "it raised", True), ([], "exited", False)],
)
def test_failure_of_a_worker_raises_in_its_caller(replies, expected_message, is_program_defect):
    async def call_worker():
        process = create_process(encode_frames(*map(encode, replies)), has_exited=True)
        await WorkerProcess(process).call(VerifyProgram())

    with pytest.raises(ExecutionFailedError, match=expected_message) as raised:
        asyncio.run(call_worker())
    assert raised.value.is_program_defect == is_program_defect


@pytest.mark.parametrize(("own_count", "expected_count"), [("1", "2"), ("2", "3")])
def test_worker_has_another_thread_count(monkeypatch, own_count, expected_count):
    monkeypatch.setenv("OMP_NUM_THREADS", own_count)
    monkeypatch.setattr(asyncio, "create_subprocess_exec", start := AsyncMock(return_value=Mock()))
    asyncio.run(WorkerProcess.start(worker.Setup(get_fixture().run.manifest, "cpu"), 0))
    assert start.call_args.kwargs["env"]["OMP_NUM_THREADS"] == expected_count


def test_worker_that_cannot_start_is_a_failed_execution(monkeypatch):
    error = OSError(errno.ENOMEM, "Cannot allocate memory")
    monkeypatch.setattr(asyncio, "create_subprocess_exec", AsyncMock(side_effect=error))
    with pytest.raises(ExecutionFailedError, match="Cannot allocate memory") as raised:
        asyncio.run(WorkerProcess.start(worker.Setup(get_fixture().run.manifest, "cpu"), 0))
    assert not raised.value.is_program_defect


def test_silent_worker_is_stopped_and_the_next_one_gets_twice_the_time(monkeypatch):
    loop, processes, end_times = SimulatedLoop(), [], []

    async def start_worker(setup, worker_index):
        processes.append(create_process())
        return WorkerProcess(processes[-1])

    async def call_workers():
        process_confirmer = confirmer.ProcessConfirmer(get_fixture().run, RefereeSettings())
        start_time = loop.time()
        for _ in range(2):
            with pytest.raises(ExecutionFailedError, match="did not answer") as raised:
                async with asyncio.timeout(86_400):
                    await process_confirmer._call_worker(VerifyProgram())
            assert not raised.value.is_program_defect
            end_times.append(loop.time() - start_time)

    monkeypatch.setattr(WorkerProcess, "start", start_worker)
    loop.run(call_workers())
    assert [process.kill.call_count for process in processes] == [1, 1]
    assert end_times[1] == pytest.approx(3 * end_times[0])


def test_worker_measures_the_loss_only_of_intact_weights(run_worker):
    fixture = get_fixture()
    dataset, weights = fixture.dataset, fixture.weights
    indexes = dataset.list_chunks(fixture.program.get_held_out_ranges())
    chunks = tuple((index, dataset.get_chunk(index)) for index in indexes)
    task = worker.MeasureLoss(1, weights.stripe_digests, chunks)
    stripes = [bytes(serialize_value(stripe)) for stripe in weights.get_stripes()]
    expected = round(1e6 * fixture.program.compute_loss(weights, dataset))
    assert run_worker(task, stripes).loss_micronats == expected
    assert "stripe 1" in run_worker(task, [stripes[0], bytes(len(stripes[1]))]).error
