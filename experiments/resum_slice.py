"""Times the summing of four rounds again on one group of `benchmarks.real_size`.

Each of three servers has one core for its aggregator and its replica. The hosts, the referee and
the archive (`weed`, which must be on PATH) share the other usable cores. It prints each
aggregator's last result and CPU time since the conviction. See journal/resumming-at-full-size.md.

    python -m experiments.resum_slice [--slow] [--replace-round N] [--jobs] REAL_SIZE_OPTIONS
"""

import argparse
import asyncio
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from importlib import import_module
from pathlib import Path

import uvloop

from benchmarks import real_size
from benchmarks.large_run import hosts, node
from benchmarks.large_run.usage import compute_rates, read_usage, record_usage
from benchmarks.large_run.workload import create_large_run, write_workload
from roundledger.concurrency import TaskScope
from roundledger.harness.cluster import LocalCluster
from roundledger.protocol.recipe import LARGE_MODEL_CODEC
from roundledger.server.aggregator import sizes
from roundledger.training.warmup import compile_kernels
from tests.support.seaweedfs import start_seaweedfs

SERVER_COUNT = 3
CORES_VARIABLE = "RESUM_SLICE_CORES"
WAIT_VARIABLE = "RESUM_SLICE_WAIT_ROUNDS"
# A replacement's longest wait for a commit, as in rounds of 90 s.
MAX_WAIT_SECONDS = 22.5
DEFAULT_OPTIONS = [
    *("--parameters", "150000000", "--stripes", "2", "--hosts", "50", "--round-seconds", "8"),
    *("--mixed-fleet", "--equivocation-round", "6", "--rounds", "2", "--retention-rounds", "2"),
]


def get_job_name(function):
    while hasattr(function, "func"):  # `to_thread` wraps it in `Context.run`.
        is_wrapper = getattr(function.func, "__name__", "") == "run"
        function = function.args[0] if is_wrapper else function.func
    return getattr(function, "__qualname__", repr(function)).replace(".<locals>", "")


def run_node():
    """Pin the node to its server's core, and log the CPU time of each thread job."""
    directory = Path(sys.argv[1])
    role, _, index = directory.name.rpartition("-")
    if role != "referee":
        os.sched_setaffinity(0, [json.loads(os.environ[CORES_VARIABLE])[int(index)]])
    log = (directory.parents[1] / "logs" / f"{directory.name}.jobs").open("a", buffering=1)
    submit = ThreadPoolExecutor.submit

    def submit_timed(pool, function, *arguments):
        def run_job():
            start = time.thread_time()
            try:
                return function(*arguments)
            finally:
                seconds = time.thread_time() - start
                log.write(json.dumps([time.time(), seconds, get_job_name(function)]) + "\n")

        return submit(pool, run_job)

    ThreadPoolExecutor.submit = submit_timed
    sizes.MIN_UPDATES_PER_SUM_RATIO = 0  # A slice with few hosts stores its sums too.
    with suppress(ImportError):  # Earlier commits lack it.
        throttle = import_module("roundledger.server.aggregator.rollback_throttle")
        throttle.MAX_COMMIT_WAIT_ROUND_FRACTION = float(os.environ[WAIT_VARIABLE])
    node.main()


def start_busy_process():
    process = subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True)
    os.sched_setaffinity(process.pid, [json.loads(os.environ[CORES_VARIABLE])[1]])
    return process


def read_peak_gigabytes(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1e6


async def run_slice(path, options, own_options):
    """Return the times of the conviction and of the last new commit."""
    owner, times, observers = create_large_run(path, options), {}, []
    print_entry = hosts._print_entry

    def record_entry(observer, outcome):
        print_entry(observer, outcome)
        observers[:] = [observer]
        if observer.state.epoch:
            if not times:
                times["convicted"] = time.time()
                print(f"rollback_rounds {len(observer.state.rollbacks[0].abandoned)}")
            if observer.state.head_round >= options.equivocation_round - 1:
                times.setdefault("committed", time.time())

    hosts._print_entry = record_entry
    compile_kernels([LARGE_MODEL_CODEC])
    async with LocalCluster(path, node_module=__spec__.name) as cluster, TaskScope() as scope:
        usage_path = owner.directory.logs_path / "servers-local.usage"
        scope.create_task(record_usage(usage_path, cluster.get_pids))
        options.rounds = 1000  # The run is cancelled after the rollback.
        write_workload(owner, options)
        scope.create_task(hosts.run_hosts(path, slice(0, None), options.host_processes))
        replace_round, end_time = own_options.replace_round, None
        with ExitStack() as stack:
            while not end_time or time.time() < end_time:
                await asyncio.sleep(0.1)
                head_round = observers[0].state.head_round if observers else 0
                if replace_round and head_round >= replace_round - 1:
                    await cluster.wipe_node("aggregator-0")
                    cluster.start_nodes("aggregator-0")
                    replace_round = None
                if own_options.slow and head_round >= options.equivocation_round - 1:
                    own_options.slow = False
                    stack.callback(start_busy_process().kill)
                if "committed" in times and not end_time:
                    end_time = time.time() + own_options.linger_seconds
        peaks = {name: read_peak_gigabytes(pid) for name, pid in cluster.get_pids().items()}
    return times["convicted"], times["committed"], peaks


def print_report(logs_path, convicted, committed, peaks, job_count):
    samples = read_usage(logs_path, "servers")["local"]
    rates = compute_rates(samples, [(convicted, committed)], lambda item: item.node_cpu_seconds)
    for name, results in node.read_result_times(logs_path).items():
        seconds = [round(item.time - convicted, 1) for item in results if item.time > convicted]
        jobs = Counter()
        for line in (logs_path / f"{name}.jobs").read_text().splitlines():
            end, cpu_seconds, job_name = json.loads(line)
            if convicted < end < committed:
                jobs[job_name] += cpu_seconds
        print(
            f"{name}: results {seconds[:8]}, CPU {rates[name] * (committed - convicted):.1f} s, "
            f"jobs {jobs.total():.1f} s, peak {peaks[name]:.2f} GB"
        )
        for job_name, cpu_seconds in jobs.most_common(job_count):
            print(f"    {cpu_seconds:5.2f} {job_name}")
    print(f"rollback_seconds {committed - convicted:.2f}")


def main():
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--slow", action="store_true", help="halve the core of aggregator-1")
    parser.add_argument("--replace-round", type=int, help="wipe aggregator-0 when it opens")
    parser.add_argument("--no-throttle", action="store_true", help="never delay its downloads")
    parser.add_argument("--jobs", type=int, default=0, help="list this many thread jobs")
    parser.add_argument("--linger-seconds", type=float, default=2)
    own_options, arguments = parser.parse_known_args()
    cores = sorted(os.sched_getaffinity(0))
    os.environ[CORES_VARIABLE] = json.dumps(cores[:SERVER_COUNT])
    os.sched_setaffinity(0, cores[SERVER_COUNT:])
    with tempfile.TemporaryDirectory(prefix="resum-slice-") as name:
        path = Path(name)
        (path / "archive").mkdir()
        with start_seaweedfs(path / "archive") as archive:
            fields = "endpoint_url", "bucket", "access_key_id", "secret_key_file"
            lines = (f'{field} = "{getattr(archive, field)}"\n' for field in fields)
            (path / "archive.toml").write_text("".join(lines))
            sys.argv[1:] = [*DEFAULT_OPTIONS, "--archives", str(path / "archive.toml"), *arguments]
            options = real_size.parse_options()
            wait_seconds = 0 if own_options.no_throttle else MAX_WAIT_SECONDS
            os.environ[WAIT_VARIABLE] = str(wait_seconds / options.round_seconds)
            run_path = options.directory or path / "run"
            result = uvloop.run(run_slice(run_path, options, own_options))
        print_report(run_path / "logs", *result, own_options.jobs)


if __name__ == "__main__":
    run_node() if CORES_VARIABLE in os.environ else main()
