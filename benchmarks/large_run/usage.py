"""Samples what a machine's cores, link and disk do, and what its nodes use."""

import asyncio
import time
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

SAMPLE_INTERVAL_SECONDS = 0.2
# Listing a node's children reads every process of the machine.
SAMPLES_PER_LISTING = 25


class Sample(msgspec.Struct, frozen=True, array_like=True):
    time: float
    # Totals since the machine started: core-seconds by state, bytes, and the disks' busy time.
    counters: dict[str, float]
    # By node name, with its child processes.
    node_cpu_seconds: dict[str, float]
    node_memory_bytes: int
    disk_used_bytes: int


def _read_counters() -> dict[str, float]:
    cpu, disk = psutil.cpu_times(), psutil.disk_io_counters()
    links = [item for name, item in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return {
        "user_cores": cpu.user + cpu.nice,
        "kernel_cores": cpu.system + cpu.irq + cpu.softirq,
        "disk_wait_cores": cpu.iowait,
        "stolen_cores": cpu.steal,
        "idle_cores": cpu.idle,
        # A tunnel's bytes pass through two interfaces.
        "sent_bytes": max((item.bytes_sent for item in links), default=0),
        "received_bytes": max((item.bytes_recv for item in links), default=0),
        "written_bytes": disk.write_bytes if disk else 0,
        "read_bytes": disk.read_bytes if disk else 0,
    }


async def record_usage(path: Path, get_pids: Callable[[], Mapping[str, int]] = dict) -> None:
    """Append samples to `path` until cancelled. `get_pids` returns the nodes' ids by name."""
    cpu_seconds: dict[tuple[str, psutil.Process], float] = {}
    path.parent.mkdir(exist_ok=True)
    with path.open("ab", buffering=0) as file:
        while True:
            processes = []
            for name, pid in get_pids().items():
                with suppress(psutil.NoSuchProcess):
                    parent = psutil.Process(pid)
                    processes += [(name, item) for item in (parent, *parent.children(True))]
            for _ in range(SAMPLES_PER_LISTING):
                memory_bytes, totals = 0, Counter[str]()
                for name, process in processes:
                    with suppress(psutil.NoSuchProcess):
                        cpu_seconds[name, process] = sum(process.cpu_times()[:2])
                        memory_bytes += process.memory_info().rss
                for (name, _), seconds in cpu_seconds.items():
                    totals[name] += seconds
                used_bytes = psutil.disk_usage(str(path.parent)).used
                sample = Sample(time.time(), _read_counters(), totals, memory_bytes, used_bytes)
                file.write(msgspec.json.encode(sample) + b"\n")
                await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)


def read_usage(directory: Path, prefix: str) -> dict[str, list[Sample]]:
    """Return the samples of the files `PREFIX-MACHINE[+START].usage`, by machine.

    The counters of a machine's later start continue from those of its previous one.
    """
    decoder, machines = msgspec.json.Decoder(Sample), dict[str, list[Sample]]()
    for path in sorted(directory.glob(f"{prefix}-*.usage")):
        samples = decoder.decode_lines(path.read_bytes().rpartition(b"\n")[0])
        earlier = machines.setdefault(path.stem.removeprefix(f"{prefix}-").partition("+")[0], [])
        earlier += (
            [_continue_sample(i, samples[0], earlier[-1]) for i in samples] if earlier else samples
        )
    return machines


def _continue_sample(sample: Sample, first: Sample, previous: Sample) -> Sample:
    def add_growth(field: str) -> dict[str, float]:
        totals = Counter[str](getattr(previous, field))
        totals.update(getattr(sample, field))
        totals.subtract(getattr(first, field))
        return totals

    return replace(
        sample, counters=add_growth("counters"), node_cpu_seconds=add_growth("node_cpu_seconds")
    )


def compute_rates(
    samples: Sequence[Sample],
    intervals: Sequence[tuple[float, float]],
    get_counters: Callable[[Sample], Mapping[str, float]] = lambda sample: sample.counters,
) -> dict[str, float]:
    """Return each counter's mean growth per second, over the sampled part of `intervals`."""
    growth, seconds = Counter[str](), 0.0
    for interval in intervals:
        start, end = (bisect_left(samples, item, key=lambda s: s.time) for item in interval)
        if start < min(end, len(samples) - 1):
            first, last = samples[start], samples[min(end, len(samples) - 1)]
            seconds += last.time - first.time
            growth.update(get_counters(last))
            growth.subtract(get_counters(first))
    return {name: value / seconds for name, value in growth.items()}
