"""A pytest plug-in that collects the tests once, and runs them against each mutant in a fork."""

import multiprocessing
import os
import resource
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from multiprocessing.connection import wait
from typing import NamedTuple

import pytest

from tests.mutation.mutants import apply_mutant

# A mutant may loop forever. A test whose CPU time exceeds its traced run this much has killed it.
TIMEOUT_FACTOR = 4
TIMEOUT_MARGIN_SECONDS = 8
# A mutant may also block. This limit of wall time is longer, so that a busy machine kills none.
WALL_TIMEOUT_FACTOR = 6
MAX_BASELINE_SECONDS = 40
NEARBY_LINE_COUNT = 20
MAX_DATA_BYTES = 6 * 1024**3


class Baseline(NamedTuple):
    duration_seconds: float
    item_index: int
    # (path, line number)
    covered_lines: set


def run_in_forks(jobs, process_count):
    """Yield (key, result) for a dictionary of functions. The result of a dead fork is None."""
    context, waiting, running = multiprocessing.get_context("fork"), list(jobs.items())[::-1], {}
    while waiting or running:
        while waiting and len(running) < process_count:
            key, job = waiting.pop()
            receiver, sender = context.Pipe(duplex=False)
            directory = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
            process = context.Process(target=_run_job, args=(job, sender, directory.name))
            process.start()
            sender.close()
            running[receiver] = key, process, directory
        for receiver in wait(list(running)):
            (key, process, directory), result = running.pop(receiver), None
            with suppress(EOFError), receiver:
                result = receiver.recv()
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)  # With the processes that its tests left.
            process.join()
            directory.cleanup()
            yield key, result


def _run_job(job, sender, directory_name):
    os.setpgid(0, 0)
    os.environ["PYTEST_DEBUG_TEMPROOT"] = directory_name
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_DATA_BYTES, MAX_DATA_BYTES))
    sender.send(job())


class MutationPlugin:
    def __init__(self, mutants, process_count, budget_seconds, record_outcome):
        self._mutants = mutants
        self._process_count = process_count
        self._budget_seconds = budget_seconds
        self._record_outcome = record_outcome
        self._has_failed = False

    def pytest_runtest_logreport(self, report):
        self._has_failed |= report.failed

    def pytest_report_teststatus(self):
        return "", "", ""  # No progress output from the forks.

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtestloop(self, session):
        if session.testsfailed:
            raise session.Interrupted("the tests cannot be collected")
        self._items = session.items
        baselines = sorted(self._measure_baselines())
        jobs = {item.name: partial(self._test_mutant, item, baselines) for item in self._mutants}
        for name, outcome in run_in_forks(jobs, self._process_count):
            self._record_outcome(name, outcome or "killed by a timeout")
        return True

    def _measure_baselines(self):
        jobs = {index: partial(self._trace_item, index) for index in range(len(self._items))}
        for index, baseline in run_in_forks(jobs, self._process_count):
            if baseline:
                yield baseline
            else:
                print(f"not used, because it fails or is too slow: {self._items[index].nodeid}")

    def _run_item(self, item_index):
        item = self._items[item_index]
        item.ihook.pytest_runtest_protocol(item=item, nextitem=None)

    def _trace_item(self, item_index):
        paths, covered_lines = {str(mutant.path) for mutant in self._mutants}, set()

        def trace_line(frame, *_):
            covered_lines.add((frame.f_code.co_filename, frame.f_lineno))
            return trace_line

        def trace_call(frame, *_):
            return trace_line if frame.f_code.co_filename in paths else None

        start_seconds = time.monotonic()
        signal.alarm(MAX_BASELINE_SECONDS)
        threading.settrace(trace_call)
        sys.settrace(trace_call)
        self._run_item(item_index)
        sys.settrace(None)
        duration_seconds = time.monotonic() - start_seconds
        return None if self._has_failed else Baseline(duration_seconds, item_index, covered_lines)

    def _test_mutant(self, mutant, baselines):
        """Run the tests that reach the mutant, first the fast ones that run rare lines near it."""
        lines = {(str(mutant.path), number) for number in mutant.line_numbers}
        covering = [item for item in baselines if not lines.isdisjoint(item.covered_lines)]
        first_number, last_number = mutant.line_numbers[0], mutant.line_numbers[-1]
        numbers = range(first_number - NEARBY_LINE_COUNT, last_number + NEARBY_LINE_COUNT)
        nearby = {(str(mutant.path), number) for number in numbers}
        counts = Counter(line for item in covering for line in item.covered_lines & nearby)
        covering.sort(
            key=lambda item: (
                item.duration_seconds * min(map(counts.get, item.covered_lines & nearby))
            )
        )
        try:
            apply_mutant(mutant)
        except Exception as error:  # A dead fork would count as a kill.
            return f"not applied: {error!r}"
        end_seconds = time.monotonic() + self._budget_seconds
        for test_count, baseline in enumerate(covering):
            if time.monotonic() > end_seconds:
                return f"survived {test_count} of {len(covering)} tests"
            timeout_seconds = TIMEOUT_FACTOR * baseline.duration_seconds + TIMEOUT_MARGIN_SECONDS
            signal.setitimer(signal.ITIMER_PROF, timeout_seconds)
            signal.alarm(round(WALL_TIMEOUT_FACTOR * timeout_seconds))
            self._run_item(baseline.item_index)
            if self._has_failed:
                return f"killed by {self._items[baseline.item_index].nodeid}"
        return f"survived {len(covering)} tests"
