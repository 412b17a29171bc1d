"""Runs a module until a pipe closes whose only writer is the parent. See `start_child`."""

import fcntl
import os
import runpy
import signal
import sys
import threading

from roundledger.network import runtime


def _exit_when_closed(descriptor: int) -> None:
    os.read(descriptor, 1)
    os.killpg(os.getpgrp(), signal.SIGKILL)


def main() -> None:
    descriptor, module = int(sys.argv.pop(1)), sys.argv.pop(1)
    # It stays inheritable, because a node that finds a wrong value in memory executes this again.
    if sys.platform == "linux":
        # The kernel sends this signal itself, so it also ends a child that is paused. Unlike
        # PR_SET_PDEATHSIG, it does not fire when only the thread that started the child exits.
        fcntl.fcntl(descriptor, fcntl.F_SETOWN, -os.getpgrp())
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)
    threading.Thread(target=_exit_when_closed, args=(descriptor,), daemon=True).start()
    runtime.raise_file_limit()
    runtime.scale_garbage_collector(connection_count=0)  # Imports leave no garbage to collect.
    runtime.skip_exit_collection()
    runpy.run_module(module, run_name="__main__", alter_sys=True)


if __name__ == "__main__":
    main()
