"""Measures of work that do not depend on the machine's speed or load."""

import asyncio
import sys
import tracemalloc
from contextlib import contextmanager
from dataclasses import dataclass


@dataclass
class Work:
    line_count: int = 0
    # It also reveals a loop in compiled code, which executes no line.
    peak_bytes: int = 0
    # The most lines between two turns of `track_iterations`.
    max_iteration_line_count: int = 0

    def is_within(self, other, factor):
        return (
            self.line_count <= factor * other.line_count
            and self.peak_bytes <= factor * other.peak_bytes
        )

    async def track_iterations(self, is_finished):
        """Run in each iteration of the event loop, until `is_finished()`."""
        while not is_finished():
            start_count = self.line_count
            await asyncio.sleep(0)
            line_count = self.line_count - start_count
            self.max_iteration_line_count = max(self.max_iteration_line_count, line_count)


@contextmanager
def measure_work():
    """Count the lines that the package executes in this thread, and the memory that it takes."""
    work, previous_trace = Work(), sys.gettrace()

    def count_line(frame, event, argument):
        work.line_count += event == "line"
        return count_line

    def trace_call(frame, event, argument):
        is_counted = frame.f_globals.get("__name__", "").startswith("roundledger.")
        return count_line if is_counted else None

    tracemalloc.start()
    sys.settrace(trace_call)
    try:
        yield work
    finally:
        sys.settrace(previous_trace)
        work.peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
