"""Child processes that never outlive their parent, even if it is killed with SIGKILL."""

import asyncio
import os
import signal
import subprocess
import sys
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from importlib.util import find_spec
from pathlib import Path
from typing import IO, cast

from roundledger.network.runtime import SINGLE_THREAD_ENVIRONMENT

STOP_TIMEOUT_SECONDS = 5
_POLL_INTERVAL_SECONDS = 0.01


class ChildProcess:
    def __init__(self, popen: subprocess.Popen[bytes], parent_pipe: IO[bytes]) -> None:
        self.pid = popen.pid
        # Usable only if the child was started with `use_pipes`.
        self.stdin = cast(IO[bytes], popen.stdin)
        self.stdout = cast(IO[bytes], popen.stdout)
        self._popen = popen
        self._parent_pipe = parent_pipe

    def get_exit_status(self) -> int | None:
        """Return None while the child runs, and minus the signal number if a signal ended it."""
        return self._popen.poll()

    def send_signal(self, signal_number: int) -> None:
        self._popen.send_signal(signal_number)

    async def wait_for_exit(self) -> int:
        while (exit_status := self._popen.poll()) is None:  # noqa: ASYNC110
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        self._parent_pipe.close()
        return exit_status

    def kill(self) -> None:
        """Send SIGKILL, and return once the child's sockets and locks are released."""
        self._popen.kill()
        self._popen.wait()
        self._parent_pipe.close()

    async def stop(self) -> None:
        """Send SIGTERM, and SIGKILL after `STOP_TIMEOUT_SECONDS` or on cancellation."""
        self.send_signal(signal.SIGTERM)
        self.send_signal(signal.SIGCONT)
        try:
            with suppress(TimeoutError):
                await asyncio.wait_for(self.wait_for_exit(), STOP_TIMEOUT_SECONDS)
        finally:
            self.kill()


def _build_environment(module: str) -> dict[str, str]:
    """The child finds the package of `module` where this process does."""
    environment, package = os.environ | SINGLE_THREAD_ENVIRONMENT, module.partition(".")[0]
    if package != "roundledger" and (spec := find_spec(package)):
        location = next(iter(spec.submodule_search_locations or [spec.origin or ""]))
        entries = environment.get("PYTHONPATH"), str(Path(location).parent)
        environment["PYTHONPATH"] = os.pathsep.join(filter(None, entries))
    return environment


def start_child(
    module: str,
    arguments: Sequence[str] = (),
    *,
    log_path: Path | None = None,
    use_pipes: bool = False,
    pass_descriptors: Sequence[int] = (),
) -> ChildProcess:
    """Run `python -m module` with one BLAS thread. Keep the result: discarding it ends the child.

    Output is appended to `log_path`, or inherited. With `use_pipes`, standard input and output
    are pipes instead. The child has its own session, so Ctrl-C reaches only the parent. It
    imports nothing from the working directory, to which other users may be able to write.
    """
    read_descriptor, write_descriptor = os.pipe()
    parent_pipe = os.fdopen(write_descriptor, "wb")
    launcher = [sys.executable, "-P", "-m", "roundledger.harness.launcher", str(read_descriptor)]
    with ExitStack() as stack:
        stack.callback(os.close, read_descriptor)
        log_file = None
        if log_path:
            log_path.parent.mkdir(parents=True, exist_ok=True)
            log_file = stack.enter_context(log_path.open("ab"))
        popen = subprocess.Popen(
            [*launcher, module, *arguments],
            stdin=subprocess.PIPE if use_pipes else subprocess.DEVNULL,
            stdout=subprocess.PIPE if use_pipes else log_file,
            stderr=log_file,
            env=_build_environment(module),
            pass_fds=(read_descriptor, *pass_descriptors),
            start_new_session=True,
        )
    return ChildProcess(popen, parent_pipe)
