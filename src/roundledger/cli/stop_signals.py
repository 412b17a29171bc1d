"""Holds back the signals that stop a volunteer until its event loop handles them."""

import os
import signal
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager, suppress
from typing import TYPE_CHECKING, TypeVar, cast

if TYPE_CHECKING:
    import asyncio

T = TypeVar("T")

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


@contextmanager
def defer_stop_signals() -> Iterator[None]:
    """Block `STOP_SIGNALS` until the block unblocks them or ends. Imports take about a second."""
    if os.name != "posix":
        yield
        return
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


def run_until_stopped(runner: "asyncio.Runner", work: Callable[[], Awaitable[T]]) -> T | None:
    """Return None if SIGINT or SIGTERM arrives first."""
    import asyncio

    async def run_work() -> T:
        task = cast(asyncio.Task[T], asyncio.current_task())
        # Windows has no such handlers, and `runner` cancels the task at Ctrl-C.
        if os.name == "posix":
            for signal_number in STOP_SIGNALS:
                asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
        return await work()

    with suppress(asyncio.CancelledError, KeyboardInterrupt):
        return runner.run(run_work())
    return None
