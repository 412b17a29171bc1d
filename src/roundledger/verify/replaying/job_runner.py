"""Runs a replay's jobs in worker processes, because threads contend for the interpreter lock.

Workers are forked from a process that has loaded the kernels. Each reads jobs from its socket and
exits when that closes. A message is an eight-byte size followed by MessagePack.
"""

import os
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from threading import Lock
from typing import Protocol, Self, TypeVar

import msgspec
import psutil

from roundledger.client.execution.hash_seeds import (
    HASH_SEED_COUNT,
    HASH_SEED_VARIABLE,
    select_hash_seed,
)
from roundledger.network.runtime import (
    SINGLE_THREAD_ENVIRONMENT,
    read_memory_limit_bytes,
    tune_garbage_collector,
)
from roundledger.protocol.errors import RoundledgerError, VerificationError
from roundledger.protocol.recipe import WEIGHT_BYTES, Recipe
from roundledger.training.registry import is_built_in
from roundledger.verify.exporting.export_directory import open_export
from roundledger.verify.replaying.jobs import (
    JobContext,
    ReexecutionJob,
    SignatureJob,
    SlotJob,
    SumJob,
    UpdateDigestJob,
)
from roundledger.verify.replaying.spans import SpanJob

ResultT = TypeVar("ResultT", covariant=True)

_SIZE_BYTES = 8
# Fewer contributions do not repay the start of the workers.
MIN_SUMMED_COUNT = 5_000
MIN_REEXECUTED_COUNT = 400
# Two sockets per worker must fit in the default limit of 1,024 open files.
MAX_PROCESS_COUNT = 256
# Jobs and results carry whole stripes. A larger model's kernels are long enough for threads.
MAX_WORKER_WEIGHTS_BYTES = 32 * 1024 * 1024
# A Llama's execution takes 5 to 10 times its weights, and the other tasks need memory too.
EXECUTION_MEMORY_FACTOR = 16
_JOB_DECODER = msgspec.msgpack.Decoder(
    SpanJob | SignatureJob | SumJob | UpdateDigestJob | ReexecutionJob | SlotJob
)


class Job(Protocol[ResultT]):
    def run(self, context: JobContext) -> ResultT: ...


class _Answer(msgspec.Struct, frozen=True):
    encoded_result: memoryview = memoryview(b"")
    error_message: str | None = None


def choose_process_count(
    recipe: Recipe, contribution_count: int, reexecute: bool, core_count: int
) -> int:
    """Return 0 if the jobs should run in the calling threads."""
    uses_processes = (
        # The system libraries of macOS are not safe to use after a fork.
        sys.platform == "linux"
        and core_count > 1
        and contribution_count >= (MIN_REEXECUTED_COUNT if reexecute else MIN_SUMMED_COUNT)
        and WEIGHT_BYTES * recipe.parameter_count <= MAX_WORKER_WEIGHTS_BYTES
    )
    return min(core_count, MAX_PROCESS_COUNT) if uses_processes else 0


def choose_execution_count(recipe: Recipe, reexecute: bool) -> int:
    """Return how many threads may execute a contribution at once."""
    if (weights_bytes := WEIGHT_BYTES * recipe.parameter_count) <= MAX_WORKER_WEIGHTS_BYTES:
        return sys.maxsize
    if not reexecute:
        return 1
    limit = read_memory_limit_bytes() if sys.platform == "linux" else psutil.virtual_memory().total
    return max(1, limit // (EXECUTION_MEMORY_FACTOR * weights_bytes))


class JobRunner:
    """A context manager. Any thread may call `run_job`."""

    def __init__(
        self, context: JobContext, process_count: int, reexecute: bool, hash_seed: int | None = None
    ) -> None:
        self.context = context
        recipe = context.directory.run.manifest.recipe
        self.max_execution_count = choose_execution_count(recipe, reexecute)
        # A thread keeps some memory of its last execution, so the same few threads run them all.
        self.execution_pool = ThreadPoolExecutor(self.max_execution_count)
        self._hash_seed = hash_seed
        self._seeded_runners: list[JobRunner] = []
        self._start_lock = Lock()
        self._process_count = process_count
        self._reexecute = reexecute
        self._idle_sockets: SimpleQueue[socket.socket] = SimpleQueue()
        self._exit_stack = ExitStack()

    def __enter__(self) -> Self:
        if not self._process_count:
            return self
        can_fork = self._hash_seed is None
        if can_fork and _is_fork_safe():
            self.context.load_kernels(self._reexecute)
        pairs = [socket.socketpair() for _ in range(self._process_count)]
        own_sockets, worker_sockets = zip(*pairs, strict=True)
        for item in own_sockets + worker_sockets:
            item.setblocking(True)  # The caller may have used socket.setdefaulttimeout.
        # A plug-in program may have started threads meanwhile.
        if can_fork and _is_fork_safe():
            start_workers = partial(_start_workers, self.context, worker_sockets)
            self._exit_stack.callback(os.waitpid, _fork_process(start_workers, own_sockets), 0)
        else:
            self._exit_stack.enter_context(self._start_interpreter(worker_sockets))
        for own_socket, worker_socket in pairs:
            worker_socket.close()
            self._idle_sockets.put(self._exit_stack.enter_context(own_socket))
        return self

    def __exit__(self, *_: object) -> None:
        self.execution_pool.shutdown()
        self._exit_stack.close()

    def run_job(self, job: Job[ResultT] | msgspec.Raw, result_type: type[ResultT]) -> ResultT:
        """A job that another one returned stays encoded until it runs."""
        if not self._process_count:
            decoded: Job[ResultT] = (
                _JOB_DECODER.decode(job) if isinstance(job, msgspec.Raw) else job
            )
            return decoded.run(self.context)
        connection = self._idle_sockets.get()
        try:
            _send_message(connection, job)
            answer = msgspec.msgpack.decode(_receive_message(connection), type=_Answer)
        except (ConnectionError, EOFError) as error:
            raise RoundledgerError("a worker process of the replay exited") from error
        finally:
            self._idle_sockets.put(connection)
        if answer.error_message is not None:
            raise VerificationError(answer.error_message)
        return msgspec.msgpack.decode(answer.encoded_result, type=result_type)

    def iterate_seeded_runners(self) -> Iterator["JobRunner"]:
        """Yield a runner for each hash seed that volunteers run a plug-in with.

        A result that depends on set order is no fake if one of them gives it.
        """
        if is_built_in(self.context.directory.run.manifest.recipe.program.name):
            return
        for index in range(HASH_SEED_COUNT):
            with self._start_lock:
                if index == len(self._seeded_runners):
                    runner = JobRunner(self.context, 1, False, select_hash_seed(index))
                    self._seeded_runners.append(self._exit_stack.enter_context(runner))
            yield self._seeded_runners[index]

    def _start_interpreter(self, sockets: Sequence[socket.socket]) -> "subprocess.Popen[bytes]":
        """Start a process that imports this module and forks the workers, a second later."""
        directory, descriptors = self.context.directory, [item.fileno() for item in sockets]
        arguments = directory.root, directory.run.manifest.owner_key.hex(), int(self._reexecute)
        seed = {HASH_SEED_VARIABLE: str(self._hash_seed)} if self._hash_seed else {}
        # -P keeps the working directory, which may be the export, off the import path.
        return subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, *map(str, (*arguments, *descriptors))],
            env=os.environ | SINGLE_THREAD_ENVIRONMENT | seed,
            pass_fds=descriptors,
            process_group=0,
        )


def _send_message(connection: socket.socket, message: object) -> None:
    data = msgspec.msgpack.encode(message)
    connection.sendall(len(data).to_bytes(_SIZE_BYTES) + data)


def _receive_message(connection: socket.socket) -> bytes:
    return _receive_bytes(connection, int.from_bytes(_receive_bytes(connection, _SIZE_BYTES)))


def _receive_bytes(connection: socket.socket, byte_count: int) -> bytes:
    data = b""
    # MSG_WAITALL takes the interpreter lock once per message, unless a signal interrupts it.
    while len(data) < byte_count:
        if not (part := connection.recv(byte_count - len(data), socket.MSG_WAITALL)):
            raise EOFError
        data += part
    return data


def _is_fork_safe() -> bool:
    """A child could inherit a lock that another thread holds, also one of a native library."""
    return psutil.Process().num_threads() == 1


def _fork_process(function: Callable[[], None], unused_sockets: Sequence[socket.socket]) -> int:
    """Return the id of a child that closes `unused_sockets`, calls `function` and exits."""
    if process_id := os.fork():
        return process_id
    try:
        for item in unused_sockets:
            item.close()
        function()
    finally:
        os._exit(0)  # The parent notices a failure when the child's sockets close.


def _start_workers(context: JobContext, sockets: Sequence[socket.socket]) -> None:
    os.setpgid(0, 0)  # A terminal's SIGINT reaches only the parent, which then closes the sockets.
    tune_garbage_collector()
    _fork_workers(context, sockets)


def _fork_workers(context: JobContext, sockets: Sequence[socket.socket]) -> None:
    """Serve the first socket. A fork takes milliseconds, so each child forks half of the rest."""
    child_ids = []
    while middle := len(sockets) // 2:
        sockets, delegated = sockets[:middle], sockets[middle:]
        child_ids.append(_fork_process(partial(_fork_workers, context, delegated), sockets))
        for item in delegated:
            item.close()
    with sockets[0] as connection, suppress(ConnectionError, EOFError):
        while True:
            _send_message(connection, _answer_job(context, _receive_message(connection)))
    for child_id in child_ids:
        os.waitpid(child_id, 0)


def _answer_job(context: JobContext, encoded_job: bytes) -> _Answer:
    try:
        result = _JOB_DECODER.decode(encoded_job).run(context)
        return _Answer(memoryview(msgspec.msgpack.encode(result)))
    except RoundledgerError as error:
        return _Answer(error_message=str(error))
    except Exception as error:
        # A false snapshot can break any invariant. The worker must survive to disprove it.
        return _Answer(error_message=f"a job of the replay failed: {error!r}")


def _run_interpreter(root: str, owner_key: str, reexecute: str, *descriptors: str) -> None:
    context = JobContext(open_export(Path(root), bytes.fromhex(owner_key)))
    context.load_kernels(bool(int(reexecute)))
    _start_workers(context, [socket.socket(fileno=int(item)) for item in descriptors])


if __name__ == "__main__":
    _run_interpreter(*sys.argv[1:])
