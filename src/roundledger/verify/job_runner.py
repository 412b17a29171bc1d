"""Runs a replay's jobs in worker processes, because threads contend for the interpreter lock.

A worker reads jobs from its standard input and exits at the end of it. A message is an eight-byte
size followed by MessagePack.
"""

import subprocess
import sys
from contextlib import ExitStack, suppress
from pathlib import Path
from queue import SimpleQueue
from typing import IO, Protocol, Self, TypeVar, cast

import msgspec

from roundledger.network.runtime import limit_blas_threads, tune_garbage_collector
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.recipe import WEIGHT_BYTES
from roundledger.verify.export_directory import ExportDirectory, open_export
from roundledger.verify.jobs import AnyJob, JobContext

ResultT = TypeVar("ResultT", covariant=True)

_SIZE_BYTES = 8
# A worker takes about a second to start, which fewer contributions do not repay.
MIN_SUMMED_PER_PROCESS = 5_000
MIN_REEXECUTED_PER_PROCESS = 200
# Each worker holds its own weights and dataset. A larger run's kernels are long enough for threads.
MAX_WORKER_INPUT_BYTES = 32 * 1024 * 1024


class Job(Protocol[ResultT]):
    def run(self, context: JobContext) -> ResultT: ...


class _Answer(msgspec.Struct, frozen=True):
    encoded_result: bytes = b""
    error_message: str | None = None


def choose_process_count(
    directory: ExportDirectory, contribution_count: int, reexecute: bool, core_count: int
) -> int:
    """Return 0 if the jobs should run in the calling threads."""
    recipe = directory.run.manifest.recipe
    input_bytes = WEIGHT_BYTES * recipe.parameter_count + reexecute * recipe.dataset.byte_count
    min_count = MIN_REEXECUTED_PER_PROCESS if reexecute else MIN_SUMMED_PER_PROCESS
    process_count = min(core_count, contribution_count // min_count)
    return process_count if process_count > 1 and input_bytes <= MAX_WORKER_INPUT_BYTES else 0


class JobRunner:
    """A context manager. Any thread may call `run_job`."""

    def __init__(self, context: JobContext, process_count: int) -> None:
        self.context = context
        self._process_count = process_count
        # The standard input and output of each idle worker.
        self._idle_pipes: SimpleQueue[tuple[IO[bytes], IO[bytes]]] = SimpleQueue()
        self._exit_stack = ExitStack()

    def __enter__(self) -> Self:
        directory = self.context.directory
        owner_key = directory.run.manifest.owner_key
        # -P keeps the working directory, which may be the export, off the import path.
        command = [sys.executable, "-P", "-m", __name__, str(directory.root), owner_key.hex()]
        limit_blas_threads()
        with ExitStack() as stack:
            for _ in range(self._process_count):
                process = subprocess.Popen(
                    command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True
                )
                stack.enter_context(suppress(BrokenPipeError))
                stack.enter_context(process)
                stack.callback(process.kill)
                pipes = cast(IO[bytes], process.stdin), cast(IO[bytes], process.stdout)
                self._idle_pipes.put(pipes)
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._exit_stack.close()

    def run_job(self, job: Job[ResultT], result_type: type[ResultT]) -> ResultT:
        if not self._process_count:
            return job.run(self.context)
        job_pipe, answer_pipe = pipes = self._idle_pipes.get()
        try:
            _write_message(job_pipe, job)
            answer = msgspec.msgpack.decode(_read_message(answer_pipe), type=_Answer)
        except (BrokenPipeError, msgspec.DecodeError) as error:
            raise RoundledgerError("a worker process of the replay exited") from error
        finally:
            self._idle_pipes.put(pipes)
        if answer.error_message is not None:
            raise VerificationError(answer.error_message)
        return msgspec.msgpack.decode(answer.encoded_result, type=result_type)


def _write_message(pipe: IO[bytes], message: object) -> None:
    data = msgspec.msgpack.encode(message)
    pipe.write(len(data).to_bytes(_SIZE_BYTES) + data)
    pipe.flush()


def _read_message(pipe: IO[bytes]) -> bytes:
    return pipe.read(int.from_bytes(pipe.read(_SIZE_BYTES)))


def _serve_jobs(context: JobContext) -> None:
    decoder = msgspec.msgpack.Decoder(AnyJob)
    # A plug-in program that prints must not corrupt the answers.
    answer_pipe, sys.stdout = sys.stdout.buffer, sys.stderr
    tune_garbage_collector()
    while data := _read_message(sys.stdin.buffer):
        try:
            answer = _Answer(msgspec.msgpack.encode(decoder.decode(data).run(context)))
        except RoundledgerError as error:
            answer = _Answer(error_message=str(error))
        _write_message(answer_pipe, answer)


if __name__ == "__main__":
    _serve_jobs(JobContext(open_export(Path(sys.argv[1]), bytes.fromhex(sys.argv[2]))))
