"""Process-wide settings for a process that holds thousands of connections."""

import atexit
import ctypes
import gc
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

    A server's memory would then grow with its thread pool. See journal/endurance.md.
    """
    if platform.libc_ver()[0] == "glibc":
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


def count_usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def read_memory_limit_bytes() -> int:
    """Return the physical memory, or the lower limit of a container or a systemd unit."""
    physical_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([physical_bytes, *_iterate_cgroup_memory_limits()])


def _iterate_cgroup_memory_limits() -> Iterator[int]:
    """Yield the limits of this process's cgroup and of its ancestors, in either cgroup version."""
    for line in CGROUP_LIST_PATH.read_text().splitlines() if CGROUP_LIST_PATH.exists() else ():
        _, controller, name = line.split(":", 2)
        file_name = "memory.limit_in_bytes" if controller else "memory.max"
        cgroup = Path(name.lstrip("/"))
        for directory in (cgroup, *cgroup.parents):
            # A container sees only a subtree, and an unlimited cgroup has the value "max".
            with suppress(OSError, ValueError):
                yield int((CGROUP_MOUNT_PATH / controller / directory / file_name).read_text())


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
