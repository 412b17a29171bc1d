"""Ties a child process to the life of its parent, and keeps the parent's signals from it."""

import ctypes
import os
import signal
import sys
import threading

_PR_SET_PDEATHSIG = 1


def exit_with_parent(parent_pid: int) -> None:
    """On Linux, end with the thread that started this process, even while busy or paused."""
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() != parent_pid:
            sys.exit()


def block_signal_in_children(signal_number: signal.Signals) -> None:
    """Children inherit the mask of the calling thread and of its later threads, but no handler.

    This process still receives the signal, through one idle thread that does not block it.
    """

    def receive_signal() -> None:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal_number])
        threading.Event().wait()

    signal.pthread_sigmask(signal.SIG_BLOCK, [signal_number])
    threading.Thread(target=receive_signal, name="signals", daemon=True).start()
