"""The threads of a replay do not all hold an execution of a large model."""

import threading
from contextlib import suppress

import pytest

from roundledger.verify.replaying import job_runner, jobs
from roundledger.verify.replaying.replay import ReexecutionMismatchError, replay_export


@pytest.mark.parametrize("reexecute", [False, True])
def test_executions_of_a_large_model_do_not_overlap(export_copy, monkeypatch, reexecute):
    monkeypatch.setattr(job_runner, "MAX_WORKER_WEIGHTS_BYTES", 0)
    monkeypatch.setattr(job_runner, "read_memory_limit_bytes", lambda: 1, raising=False)
    execute_contribution, barrier, overlaps = jobs.execute_contribution, threading.Barrier(2), []

    def wait_for_second_execution(*arguments):
        with suppress(threading.BrokenBarrierError):
            overlaps.append(barrier.wait(timeout=2))
        return execute_contribution(*arguments)

    monkeypatch.setattr(jobs, "execute_contribution", wait_for_second_execution)
    with suppress(ReexecutionMismatchError):  # The run has a final fake.
        replay_export(export_copy, reexecute=reexecute, thread_count=8)
    assert barrier.broken and not overlaps
