"""Starts and calls a `worker`, under a volunteer's hash seed and another thread count."""

import asyncio
import os
import sys
from asyncio.subprocess import PIPE, Process
from collections.abc import Iterable
from contextlib import suppress
from typing import Self, cast

from roundledger.client.execution import worker
from roundledger.client.execution.hash_seeds import HASH_SEED_VARIABLE, select_hash_seed
from roundledger.client.execution.worker import (
    LENGTH_BYTES,
    Setup,
    Task,
    WorkerReply,
    WorkerRequest,
)
from roundledger.network.runtime import SINGLE_THREAD_ENVIRONMENT
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MEBIBYTE, Buffer, decode, encode
from roundledger.training.execution import ExecutionFailedError


class WorkerProcess:
    """Serves one call at a time. Stop it after a call that was cancelled or that raised."""

    def __init__(self, process: Process) -> None:
        self._process = process
        self._writer = cast(asyncio.StreamWriter, process.stdin)
        self._reader = cast(asyncio.StreamReader, process.stdout)

    @classmethod
    async def start(cls, setup: Setup, worker_index: int) -> Self:
        """On Linux, the worker ends with the calling thread."""
        thread_count = "3" if os.environ.get("OMP_NUM_THREADS") == "2" else "2"
        environment = {
            **os.environ,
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

    async def call(self, task: Task, stripes: Iterable[Buffer] = ()) -> tuple[Digest, ...]:
        """Return the digests of the reply, or raise `ExecutionFailedError`."""
        return (await self.fetch_reply(task, stripes)).digests

    async def fetch_reply(self, task: Task, stripes: Iterable[Buffer] = ()) -> WorkerReply:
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
