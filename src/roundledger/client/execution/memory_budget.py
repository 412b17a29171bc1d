"""Divides a volunteer's memory among the weights, executions and the cache."""

import sys
from collections.abc import Sequence
from typing import NamedTuple

from roundledger.network.runtime import read_memory_limit_bytes
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.recipe import WEIGHT_BYTES
from roundledger.training.program import Program, format_gib

# The interpreter, the compiled kernels and the transfers in progress.
PROCESS_BYTES = 192 * 1024**2
# An audit holds an earlier round's weights while the next ones are derived.
MIN_VERSION_COUNT = 2
MAX_DEFAULT_CACHE_BYTES = 1024**3
# The default cache takes at most this part of the spare memory, which the allocator also needs.
CACHE_DIVISOR = 3


class MemoryBudget(NamedTuple):
    execution_count: int = sys.maxsize
    # For suspended executions and disputes together. See `SpareMemory`.
    spare_bytes: int = sys.maxsize
    cache_bytes: int = MAX_DEFAULT_CACHE_BYTES


def plan_memory(
    program: Program,
    thread_count: int,
    cache_bytes: int | None,
    others: Sequence[Program] = (),
    *,
    other_bytes: int = 0,
) -> MemoryBudget:
    """Raise unless one execution fits for `program` and for each of the `others`, on their devices.

    Call it before they compute anything. The budget's `execution_count` is that of each device.
    The process needs `other_bytes` for further work.
    """
    limit_bytes = read_memory_limit_bytes()
    weights_bytes = MIN_VERSION_COUNT * WEIGHT_BYTES * program.parameter_count
    fixed_bytes = PROCESS_BYTES + other_bytes + max(weights_bytes, cache_bytes or 0)
    needs = program.fit_memory()
    all_needs = [needs, *(item.fit_memory() for item in others)]
    execution_bytes = sum(item.execution_bytes for item in all_needs)
    spare_bytes = limit_bytes - fixed_bytes - execution_bytes
    needed_bytes = max(limit_bytes - spare_bytes, PROCESS_BYTES + needs.self_test_bytes)
    if needed_bytes > limit_bytes:
        advice = "; lower --cache-mib" if (cache_bytes or 0) > weights_bytes else ""
        devices = ",".join(item.device for item in (program, *others))
        raise ConfigurationError(
            f"this run needs {format_gib(needed_bytes)} of main memory with device "
            f"{devices!r}, but this machine or its container has {format_gib(limit_bytes)}"
            f"{advice}"
        )
    # A suspended audit or a dispute comes before a second thread, because every host needs those.
    sizes = 0, needs.suspended_bytes, needs.dispute_bytes
    reserved_bytes = max(size for size in sizes if size <= spare_bytes)
    spare_bytes -= reserved_bytes
    extra_count = min(
        thread_count - 1,
        *(item.max_execution_count - 1 for item in all_needs),
        spare_bytes // max(1, execution_bytes),
    )
    spare_bytes -= extra_count * execution_bytes
    if cache_bytes is None:
        cache_bytes = min(MAX_DEFAULT_CACHE_BYTES, spare_bytes // CACHE_DIVISOR)
        spare_bytes -= cache_bytes
    return MemoryBudget(1 + extra_count, reserved_bytes + spare_bytes, cache_bytes)
