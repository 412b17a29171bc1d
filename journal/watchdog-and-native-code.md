# The watchdog missed a hang that held the interpreter lock

**Found by** a review of the documents, by a model that had not written the code. The watchdog is a Python thread, so `sum(range(2**62))` on the event loop stopped it too.

**Fix.** That thread renews a kernel timer of the process's CPU time each second. If it cannot for 20 minutes of CPU time, the signal logs all stacks and ends the process, which its service manager starts again.
The timer is cancelled before the process replaces itself, because `exec` keeps it.

`faulthandler`'s own timeout and systemd's watchdog were rejected: they measure wall time, and would kill a process that was only paused. A deadlock that uses no CPU stays unnoticed, like a pause.

**Cost.** One system call per second. **Test.** `tests/replica/test_watchdog.py`.

## The race in Numba's cache

The same review listed that two processes can give two kernels one file name. That was already harmless, but untested: each file holds its key and a checksum, and a mismatch only causes a compilation, which repairs the entry.
`tests/training/test_kernel_cache.py` interleaves the writes in both harmful orders. A lock was rejected, because a paused process would block every other start.
