"""Run 6,000 fully audited hosts, and report goodput beside the servers' cores and memory."""

import json
import re
import ssl
import statistics
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple
from urllib.request import urlopen

import psutil

from benchmarks.reporting import print_result
from benchmarks.scenarios import create_scenario_parser, measure_scenario
from roundledger.harness.loadtest.scenario import read_scenario
from roundledger.protocol.encoding import convert_to_json
from roundledger.protocol.rpc import NodeRole
from roundledger.server.config import NodeDirectory

SAMPLE_INTERVAL_SECONDS = 5
PERIOD_COUNT = 4
MAXIMIZED_METRICS = (
    "replica_term",
    "gateway_processes",
    "longest_stall_seconds",
    "gateway_longest_stall_seconds",
)
_METRIC_LINE = re.compile(r"^roundledger_(\w+) (\S+)$", re.MULTILINE)


class NodeSample(NamedTuple):
    role: str
    time_seconds: float
    cpu_seconds: float
    # Of its child processes, which for a replica are its gateways.
    child_cpu_seconds: float
    resident_bytes: int
    metrics: dict[str, float]


def iterate_samples() -> Iterator[tuple[int, NodeSample]]:
    """Yield the process id and a sample of each node of this benchmark that answers."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # Only for its own nodes, on loopback.
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    for process in psutil.Process().children():
        with suppress(psutil.Error, OSError):
            if "--addresses" not in (arguments := process.cmdline()):
                continue
            path, _, addresses = arguments[-3:]
            config, metrics = NodeDirectory(Path(path)).read_config(), {}
            if config.role is NodeRole.REPLICA:
                scheme = "https" if config.tls.enabled else "http"
                url = f"{scheme}://{json.loads(addresses)['listen']}/metrics"
                with urlopen(url, timeout=SAMPLE_INTERVAL_SECONDS, context=context) as reply:
                    lines = _METRIC_LINE.findall(reply.read().decode())
                metrics = {name: float(value) for name, value in lines}
            role = "leader" if metrics.get("replica_is_leader") else config.role.value
            family = [process, *process.children()]
            cpu_seconds = [sum(item.cpu_times()[:2]) for item in family]
            usage = cpu_seconds[0], sum(cpu_seconds[1:]), sum(p.memory_info().rss for p in family)
            yield process.pid, NodeSample(role, time.monotonic(), *usage, metrics)


def summarize_samples(samples: list[dict[int, NodeSample]], last_round: int) -> dict[str, object]:
    """Cover the time from the first commit to the last. Each list has one value per period."""
    cores, cpu_seconds, counts = defaultdict(list), Counter(), []
    peaks = defaultdict(lambda: [0] * PERIOD_COUNT)
    for earlier, later in pairwise(samples):
        leader = next((item for item in later.values() if item.role == "leader"), None)
        if not leader or not 0 < (head_round := int(leader.metrics["head_round"])) < last_round:
            continue
        for start, end in ((earlier[pid], later[pid]) for pid in earlier.keys() & later.keys()):
            elapsed_seconds = end.time_seconds - start.time_seconds
            for name, seconds in (
                (end.role, end.cpu_seconds - start.cpu_seconds),
                (f"{end.role}_children", max(0, end.child_cpu_seconds - start.child_cpu_seconds)),
            ):
                cores[name].append(seconds / elapsed_seconds)
                cpu_seconds[name] += seconds
        counts += [
            max(item.metrics.get("accepted_contributions_total", 0) for item in sample.values())
            for sample in (earlier, later)
        ]
        period = PERIOD_COUNT * head_round // last_round
        for name, value in (
            ("max_backlog_rounds", leader.metrics["backlog_rounds"]),
            ("max_pending_audits", leader.metrics["pending_audits"]),
            ("max_server_rss_mb", sum(item.resident_bytes for item in later.values()) / 1e6),
        ):
            peaks[name][period] = max(peaks[name][period], round(value))
    means = {role: round(statistics.mean(values), 3) for role, values in sorted(cores.items())}
    contribution_count = max(1, max(counts, default=0) - min(counts, default=0))
    costs_us = {name: round(1e6 * x / contribution_count) for name, x in cpu_seconds.items()}
    all_metrics = [item.metrics for sample in samples for item in sample.values()]
    return {
        "mean_cores_per_node": means,
        "cpu_us_per_contribution": {"total": sum(costs_us.values()), **costs_us},
        **{
            f"max_{name}": round(max((item.get(name, 0) for item in all_metrics), default=0), 3)
            for name in MAXIMIZED_METRICS
        },
        **peaks,
    }


def main() -> None:
    parser = create_scenario_parser(__doc__, "scale.toml")
    parser.add_argument("--lean-rate", type=float, help="the share of lean clients")
    options, samples, stop_event = parser.parse_args(), [], threading.Event()
    scenario = read_scenario(options.scenario, lean_rate=options.lean_rate)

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
        "status_read_seconds": convert_to_json(report.read_seconds.get("status")),
    }
    print_result(result | summarize_samples(samples, report.final_rounds), options.json)


if __name__ == "__main__":
    main()
