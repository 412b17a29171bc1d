"""Run 6,000 fully audited hosts, and report goodput beside the servers' cores and memory."""

import json
import re
import statistics
import threading
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import psutil

from benchmarks.reporting import print_result
from benchmarks.scenarios import create_scenario_parser, measure_scenario
from roundledger.harness.loadtest.scenario import read_scenario
from roundledger.protocol.encoding import convert_to_json
from roundledger.protocol.rpc import NodeRole
from roundledger.server.config import NodeDirectory

SAMPLE_INTERVAL_SECONDS = 5
PERIOD_COUNT = 4
_METRIC_LINE = re.compile(r"^roundledger_(\w+) (\S+)$", re.MULTILINE)


class NodeSample(NamedTuple):
    role: str
    time_seconds: float
    cpu_seconds: float
    resident_bytes: int
    metrics: dict[str, float]


def iterate_samples() -> Iterator[tuple[int, NodeSample]]:
    """Yield the process id and a sample of each node of this benchmark that answers."""
    for process in psutil.Process().children():
        with suppress(psutil.Error, OSError):
            if "--addresses" not in (arguments := process.cmdline()):
                continue
            path, _, addresses = arguments[-3:]
            config, metrics = NodeDirectory(Path(path)).read_config(), {}
            if config.role is NodeRole.REPLICA:
                url = f"http://{json.loads(addresses)['listen']}/metrics"
                with urllib.request.urlopen(url, timeout=SAMPLE_INTERVAL_SECONDS) as reply:
                    lines = _METRIC_LINE.findall(reply.read().decode())
                metrics = {name: float(value) for name, value in lines}
            role = "leader" if metrics.get("replica_is_leader") else config.role.value
            usage = time.monotonic(), sum(process.cpu_times()[:2]), process.memory_info().rss
            yield process.pid, NodeSample(role, *usage, metrics)


def summarize_samples(samples: list[dict[int, NodeSample]], last_round: int) -> dict[str, object]:
    """Cover the time from the first commit to the last. Each list has one value per period."""
    cores = defaultdict(list)
    peaks = defaultdict(lambda: [0] * PERIOD_COUNT)
    for earlier, later in pairwise(samples):
        leader = next((item for item in later.values() if item.role == "leader"), None)
        if not leader or not 0 < (head_round := int(leader.metrics["head_round"])) < last_round:
            continue
        for start, end in ((earlier[pid], later[pid]) for pid in earlier.keys() & later.keys()):
            elapsed_seconds = end.time_seconds - start.time_seconds
            cores[end.role].append((end.cpu_seconds - start.cpu_seconds) / elapsed_seconds)
        period = PERIOD_COUNT * head_round // last_round
        for name, value in (
            ("max_backlog_rounds", leader.metrics["backlog_rounds"]),
            ("max_pending_audits", leader.metrics["pending_audits"]),
            ("max_server_rss_mb", sum(item.resident_bytes for item in later.values()) / 1e6),
        ):
            peaks[name][period] = max(peaks[name][period], round(value))
    means = {role: round(statistics.mean(values), 3) for role, values in sorted(cores.items())}
    return {"mean_cores_per_node": means, **peaks}


def main() -> None:
    options = create_scenario_parser(__doc__, "scale.toml").parse_args()
    scenario, samples, stop_event = read_scenario(options.scenario), [], threading.Event()

    def sample_nodes() -> None:
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            samples.append(dict(iterate_samples()))

    threading.Thread(target=sample_nodes, daemon=True).start()
    report = measure_scenario(scenario)
    stop_event.set()
    result = {
        "goodput": report.goodput,
        "round_rate": report.round_rate,
        "lost_due_slots": sum(report.lost_due_slots.values()),
        "violations": report.violations,
        "fakes_finalized": report.fakes_finalized,
        "lost_rounds_per_conviction": report.lost_rounds_per_conviction,
        "turnaround_seconds": convert_to_json(report.turnaround_outside_faults_seconds),
    }
    print_result(result | summarize_samples(samples, report.final_rounds), options.json)


if __name__ == "__main__":
    main()
