"""Process-wide settings for a process that holds thousands of connections."""

import atexit
import ctypes
import gc
import math
import os
import platform
import sys
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

MAX_OPEN_FILES = 1_048_576
CGROUP_LIST_PATH = Path("/proc/self/cgroup")
CGROUP_MOUNT_PATH = Path("/sys/fs/cgroup")
# Just below the ceiling of glibc's dynamic mmap threshold; see mallopt(3).
_MALLOC_THRESHOLD_BYTES = 31 * 1024 * 1024
_M_ARENA_MAX = -8
_OBJECTS_PER_REQUEST = 100
_MIN_YOUNG_OBJECTS = 50_000
_MAX_YOUNG_OBJECTS = 1_000_000
# Work is spread over processes, so a thread pool in each BLAS would only oversubscribe the cores.
SINGLE_THREAD_ENVIRONMENT = dict.fromkeys(
    ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS", "VECLIB_MAXIMUM_THREADS"), "1"
)


def limit_blas_threads() -> None:
    """Call before NumPy is imported."""
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)


def limit_loaded_thread_pools() -> None:
    """Like `limit_blas_threads`, in a process that may have loaded the libraries without it."""
    if SINGLE_THREAD_ENVIRONMENT.items() <= os.environ.items():
        return
    from threadpoolctl import threadpool_limits  # type: ignore[import-untyped]

    limit_blas_threads()
    threadpool_limits(1)
    # OpenMP's limit holds only for the calling thread. PyTorch applies its own to each new one.
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(1)


def limit_malloc_arenas() -> None:
    """Call before threads start. Otherwise glibc gives each a heap that keeps its own peak size.

    A process's memory would then grow with its thread pool. See journal/endurance.md.
    """
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


def count_usable_cores() -> int:
    """Return the cores that the process may run on, or its cgroup's lower quota, rounded up."""
    counts = [len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1]
    quotas = _read_cgroup_values(["cpu.max"], ["cpu.cfs_quota_us", "cpu.cfs_period_us"])
    return min(counts + [math.ceil(quota / period) for quota, period in quotas if quota > 0])


def read_memory_limit_bytes() -> int:
    """Return the physical memory, or the lower limit of a container or a systemd unit."""
    import psutil

    limits = [
        *_read_cgroup_values(["memory.max"], ["memory.limit_in_bytes"]),
        # Above it, the kernel throttles the process.
        *_read_cgroup_values(["memory.high"], ["memory.limit_in_bytes"]),
    ]
    return min([psutil.virtual_memory().total, *(values[0] for values in limits)])


def _read_cgroup_values(v2_names: list[str], v1_names: list[str]) -> Iterator[list[int]]:
    """Yield the numbers in some files of this process's cgroup, and of each of its ancestors."""
    for line in CGROUP_LIST_PATH.read_text().splitlines() if CGROUP_LIST_PATH.exists() else ():
        _, controller, name = line.split(":", 2)
        cgroup, file_names = Path(name.lstrip("/")), v1_names if controller else v2_names
        for directory in (cgroup, *cgroup.parents):
            paths = (CGROUP_MOUNT_PATH / controller / directory / item for item in file_names)
            # A container sees only a subtree, and an unlimited cgroup has the value "max".
            with suppress(OSError, ValueError):
                yield [int(word) for path in paths for word in path.read_text().split()]


def raise_file_limit() -> int:
    """Raise the soft limit on open files towards the hard limit, and return it."""
    import resource  # Only servers call this, and Windows lacks the module.

    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    is_unlimited = hard_limit == resource.RLIM_INFINITY
    soft_limit = MAX_OPEN_FILES if is_unlimited else min(hard_limit, MAX_OPEN_FILES)
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
    return soft_limit


def scale_garbage_collector(connection_count: int) -> None:
    """Let a request on every connection fit below the threshold that starts a collection."""
    object_count = _MIN_YOUNG_OBJECTS + _OBJECTS_PER_REQUEST * connection_count
    gc.set_threshold(min(object_count, _MAX_YOUNG_OBJECTS), 20, 20)


def skip_exit_collection() -> None:
    """Leave cyclic garbage to the kernel at exit. Collecting Numba's modules takes 0.25 s."""
    atexit.register(gc.freeze)


def tune_garbage_collector() -> None:
    """Call after start-up. With the default thresholds, every burst rescans all connections."""
    gc.freeze()
    scale_garbage_collector(connection_count=0)
    # glibc returns freed heap memory above twice the largest mapped block freed so far, at first
    # 128 KiB, so every burst faults its pages in again. See journal/http-engine.md.
    bytes(_MALLOC_THRESHOLD_BYTES)
