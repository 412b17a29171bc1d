"""Starts and calls a `worker`, under a volunteer's hash seed and another thread count."""

import asyncio
import os
import sys
from asyncio.subprocess import PIPE, Process
from collections.abc import AsyncIterator, Iterable, Mapping
from contextlib import asynccontextmanager, suppress
from tempfile import TemporaryDirectory
from typing import Self, cast

from msgspec.structs import replace

from roundledger.client import worker
from roundledger.client.hash_seeds import HASH_SEED_VARIABLE, select_hash_seed
from roundledger.client.worker import (
    LENGTH_BYTES,
    HashPackages,
    Setup,
    Task,
    WorkerReply,
    WorkerRequest,
)
from roundledger.network.runtime import SINGLE_THREAD_ENVIRONMENT
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MEBIBYTE, Buffer, decode, encode
from roundledger.training.execution import ExecutionFailedError

# A worker that hangs would hold finality. The longer of these is its timeout.
WORKER_TIMEOUT_ROUNDS = 16
MIN_WORKER_TIMEOUT_MS = 600_000
# The prefixes of the environment variables with which a process finds its code.
_LOCATION_VARIABLES = ("PATH", "PYTHON", "LD_LIBRARY_PATH", "SYSTEMROOT", "HOME", "USERPROFILE")
_CACHE_VARIABLES = ("TMPDIR", "TEMP", "XDG_CACHE_HOME", "NUMBA_CACHE_DIR")


class WorkerProcess:
    """Serves one call at a time. Stop it after a call that was cancelled or that raised."""

    def __init__(self, process: Process) -> None:
        self._process = process
        self._writer = cast(asyncio.StreamWriter, process.stdin)
        self._reader = cast(asyncio.StreamReader, process.stdout)

    @classmethod
    async def start(
        cls, setup: Setup, worker_index: int, variables: Mapping[str, str] = os.environ
    ) -> Self:
        """On Linux, the worker ends with the calling thread."""
        thread_count = "3" if os.environ.get("OMP_NUM_THREADS") == "2" else "2"
        environment = {
            **variables,
            **dict.fromkeys(SINGLE_THREAD_ENVIRONMENT, thread_count),
            HASH_SEED_VARIABLE: str(select_hash_seed(worker_index)),
        }
        # In its own session, it does not receive the terminal's Ctrl-C. -P ignores the directory.
        try:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", worker.__name__, str(os.getpid())),
                stdin=PIPE,
                stdout=PIPE,
                env=environment,
                start_new_session=True,
            )
        except OSError as error:
            raise ExecutionFailedError(f"cannot start a worker process: {error}") from error
        instance, data = cls(process), encode(setup)
        instance._writer.write(len(data).to_bytes(LENGTH_BYTES) + data)
        return instance

    @classmethod
    @asynccontextmanager
    async def open_isolated(cls, setup: Setup) -> AsyncIterator[Self]:
        """Run a worker without the environment variables that could configure a library.

        Its caches are empty, because a compiled kernel can outlive the release of a dependency.
        """
        variables = {k: v for k, v in os.environ.items() if k.startswith(_LOCATION_VARIABLES)}
        with TemporaryDirectory(ignore_cleanup_errors=True) as cache_directory:
            variables |= dict.fromkeys(_CACHE_VARIABLES, cache_directory)
            instance = await cls.start(replace(setup, tracks_files=True), 0, variables)
            try:
                yield instance
            finally:
                await instance.stop()

    async def call(self, task: Task, stripes: Iterable[Buffer] = ()) -> tuple[Digest, ...]:
        """Return the digests of the reply, or raise `ExecutionFailedError`."""
        return (await self._send_request(task, stripes)).digests

    async def hash_packages(self) -> dict[str, Digest]:
        return (await self._send_request(HashPackages(), ())).packages

    async def _send_request(self, task: Task, stripes: Iterable[Buffer]) -> WorkerReply:
        try:
            for frame in (encode(WorkerRequest(task)), *stripes):
                self._writer.write(len(frame).to_bytes(LENGTH_BYTES))
                for offset in range(0, len(frame), MEBIBYTE):
                    self._writer.write(frame[offset : offset + MEBIBYTE])
                    await self._writer.drain()
            length = int.from_bytes(await self._reader.readexactly(LENGTH_BYTES))
            reply = decode(await self._reader.readexactly(length), WorkerReply)
        # uvloop raises RuntimeError for a write to a closed pipe.
        except (OSError, EOFError, RuntimeError) as error:
            raise ExecutionFailedError(f"worker process {self._process.pid} exited") from error
        if reply.error is not None:
            raise ExecutionFailedError(reply.error, reply.is_program_defect)
        return reply

    async def stop(self) -> None:
        with suppress(ProcessLookupError):
            self._process.kill()
        self._writer.close()
        await self._process.wait()
