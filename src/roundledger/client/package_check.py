"""Compares this installation of a plug-in with the one that `init` used.

A ledger whose references are all fakes looks like an honest one on a wrong installation. Only this
comparison tells the two apart. See journal/final-fakes-as-references.md.
"""

import asyncio

from roundledger.client.reader import Reader
from roundledger.client.reference import Reference
from roundledger.client.worker import Setup, VerifyProgram, build_slot_task
from roundledger.client.worker_process import (
    MIN_WORKER_TIMEOUT_MS,
    WORKER_TIMEOUT_ROUNDS,
    WorkerProcess,
)
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.reads import GET_RUN
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.manifest import Run
from roundledger.training.dataset import Dataset
from roundledger.training.execution import ExecutionFailedError
from roundledger.training.program import Program
from roundledger.training.weights import Weights

MISSING_RECORD = "the run has no record of the packages that `init` used"


async def find_package_difference(
    run: Run,
    reader: Reader,
    program: Program,
    own: Reference,
    inputs: tuple[Weights, Dataset],
    round_ms: int,
) -> str | None:
    """Return None if the packages of `init` give this process's result `own`, or else the reason.

    A new process executes the slot, because this one may have loaded files of another release.
    """
    expected = (await reader.session.call_replica(GET_RUN, Empty())).program_packages
    if not expected:
        return MISSING_RECORD
    task, stripes = build_slot_task(run.run_id, program, own.slot, *inputs)
    timeout_ms = max(MIN_WORKER_TIMEOUT_MS, WORKER_TIMEOUT_ROUNDS * round_ms)
    try:
        async with (
            asyncio.timeout(timeout_ms / 1000),
            WorkerProcess.open_isolated(Setup(run.manifest, "cpu")) as worker,
        ):
            await worker.call(VerifyProgram())
            result = SlotResult(*await worker.call(task, stripes))
            actual = await worker.hash_packages()
    except TimeoutError:
        return f"a worker process did not answer within {timeout_ms // 1000} s"
    except (ExecutionFailedError, OSError) as error:
        return f"the comparison with the packages that `init` used failed: {error}"
    if names := sorted({name for name, _ in expected.items() ^ actual.items()}):
        return f"these differ from the packages that `init` used: {', '.join(names)}"
    if result != own.result:
        return "a new process on the CPU gets another result; check the environment and the caches"
    return None
