"""Time whole rounds of synthetic int8 updates on three replicas, with audits on.

All hosts submit at once. A round lasts from the time at which every host holds its verified base
weights until every host holds the next ones. Each host has its own key and connections, uploads
its own update, and downloads and hashes its own copy of the delta.
"""

import argparse
import math
import statistics
import time
from collections import Counter
from functools import partial
from pathlib import Path

import psutil
import uvloop

from benchmarks.audited_run import BEACON_LENGTH, check_head_checkpoint, start_audited_run
from benchmarks.reporting import create_parser, fetch_metric, print_progress, print_result
from roundledger.client.events import RequestFailed, WeightsLoaded
from roundledger.harness.fleet_messages import FleetEvent
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.entries import Accept, Commit, OpenRound, Seal
from roundledger.protocol.rpc import NodeRole

# Hosts connect and load the initial weights, and buffers grow to their working size.
WARMUP_ROUNDS = 2
MAX_DEFAULT_ROUNDS = 20
MIN_DEFAULT_ROUNDS = 3
# Every update stays on three disks. This limits the default to 5 rounds of 6,000 hosts.
DEFAULT_MEASURED_UPDATE_BYTES = 3 * 10**9


class RoundRecorder:
    """Samples the clock and the processes whenever all hosts hold the base of a new round."""

    def __init__(self, host_count: int) -> None:
        self.processes: dict[str, list[psutil.Process]] = {}
        # The next two are by round number.
        self.start_seconds: dict[int, float] = {}
        self.cpu_seconds: dict[int, dict[str, float]] = {}
        # By round number and type of command: when a reader saw the round's first such entry.
        self.entry_seconds: dict[tuple[int, type], float] = {}
        self.entry_counts: Counter[str] = Counter()
        self.max_non_final_rounds = 0
        self.peak_server_bytes = 0
        self.failed_request_count = 0
        # By name: the highest value of any replica at the end.
        self.replica_metrics: dict[str, float] = {}
        self._host_count = host_count
        self._loaded_counts: Counter[int] = Counter()

    def record_event(self, item: FleetEvent) -> None:
        if isinstance(item.event, RequestFailed):
            if not self.failed_request_count:
                print_progress(f"first failed request: {item.event.message}")
            self.failed_request_count += 1
            return
        number = item.event.slot.round_number
        self.start_seconds[number] = max(item.time_seconds, self.start_seconds.get(number, 0))
        self._loaded_counts[number] += 1
        if self._loaded_counts[number] == self._host_count:
            self.cpu_seconds[number] = {
                role: sum(sum(process.cpu_times()[:2]) for process in add_children(processes))
                for role, processes in self.processes.items()
            }
            self.cpu_seconds[number]["one_aggregator_event_loop"] = statistics.mean(
                map(read_main_thread_seconds, self.processes[NodeRole.AGGREGATOR])
            )

    def record_entry(self, state: LedgerState, outcome: Outcome) -> None:
        key = state.last_opened_round, type(outcome.command)
        self.entry_seconds.setdefault(key, time.monotonic())
        if state.last_opened_round:
            self.entry_counts[type(outcome.command).__name__] += 1
        self.max_non_final_rounds = max(self.max_non_final_rounds, len(state.rounds))

    def record_peak_memory(self) -> None:
        """Add up each server's own peak, which is at least the peak of their sum."""
        servers = add_children([item for role in NodeRole for item in self.processes[role]])
        self.peak_server_bytes = sum(read_peak_resident_bytes(item.pid) for item in servers)


def add_children(processes: list[psutil.Process]) -> list[psutil.Process]:
    """A replica can have gateways. `Process.children` would scan every process of the machine."""
    paths = (Path(f"/proc/{item.pid}/task/{item.pid}/children") for item in processes)
    return processes + [
        psutil.Process(int(pid)) for path in paths for pid in path.read_text().split()
    ]


def read_main_thread_seconds(process: psutil.Process) -> float:
    thread = next(thread for thread in process.threads() if thread.id == process.pid)
    return thread.user_time + thread.system_time


def read_peak_resident_bytes(pid: int) -> int:
    with Path(f"/proc/{pid}/status").open() as lines:
        return 1024 * next(int(line.split()[1]) for line in lines if line.startswith("VmHWM:"))


def build_settings(options: argparse.Namespace) -> RunSettings:
    return RunSettings(
        training=TrainingSettings(
            "synthetic", program_settings={"parameter_count": options.parameters}
        ),
        rounds=RoundSettings(
            window_seconds=1,
            # The last round only shows when the hosts hold the result of the one before it.
            last_round=WARMUP_ROUNDS + options.rounds + 1,
            start_host_count=options.hosts,
            seal_when_complete=True,
        ),
        audits=AuditSettings(audit_rate=0.05, best_effort=False),
        cluster=ClusterSettings(tls_on_loopback=options.tls, beacon_length=BEACON_LENGTH),
    )


async def run_rounds(options: argparse.Namespace) -> tuple[RoundRecorder, LedgerState]:
    recorder = RoundRecorder(options.hosts)
    async with start_audited_run(
        build_settings(options),
        options.client_processes,
        recorder.record_event,
        (WeightsLoaded, RequestFailed),
        lean_rate=options.lean_rate,
    ) as (local_run, auditor_fleet, _):
        node_pids, observer = local_run.cluster.get_pids(), local_run.observer
        pids = {"host": local_run.fleet.get_pids(), "auditor": auditor_fleet.get_pids()} | {
            role.value: [pid for name, pid in node_pids.items() if name.startswith(role)]
            for role in NodeRole
        }
        recorder.processes = {role: list(map(psutil.Process, pids[role])) for role in pids}
        observer.listeners.append(partial(recorder.record_entry, observer.state))
        state = await observer.wait_for_state(lambda state: state.is_run_complete)
        recorder.record_peak_memory()
        node_urls = local_run.cluster.node_urls
        urls = [f"{node_urls[name]}/metrics" for name in NodeRole.REPLICA.select_names(node_urls)]
        for name in () if options.tls else ("replica_term", "longest_stall_seconds"):
            values = [fetch_metric(url, f"roundledger_{name}") for url in urls]
            recorder.replica_metrics[name] = round(max(values), 3)
    return recorder, state


def measure_rounds(options: argparse.Namespace) -> dict[str, object]:
    recorder, state = uvloop.run(run_rounds(options))
    check_head_checkpoint(state, list(range(options.hosts)))
    first, last = WARMUP_ROUNDS + 1, WARMUP_ROUNDS + 1 + options.rounds
    starts, cpu_seconds, seen = recorder.start_seconds, recorder.cpu_seconds, recorder.entry_seconds
    durations = [starts[number + 1] - starts[number] for number in range(first, last)]
    print_progress(f"rounds: {' '.join(f'{seconds:.2f}' for seconds in durations)}")
    cpu_per_round = {
        role: (cpu_seconds[last][role] - cpu_seconds[first][role]) / options.rounds
        for role in cpu_seconds[last]
    }
    return {
        "hosts": options.hosts,
        "rounds": options.rounds,
        "tls": options.tls,
        "lean_rate": options.lean_rate,
        "client_processes": options.client_processes,
        "cpu_seconds_per_round": {role: round(value, 3) for role, value in cpu_per_round.items()},
        "server_cpu_seconds_per_round": round(sum(cpu_per_round[role] for role in NodeRole), 3),
        "server_peak_rss_mb": round(recorder.peak_server_bytes / 1e6),
        "audits_per_round": round(state.lineage_reexecuted_count / state.final_round),
        "max_non_final_rounds": recorder.max_non_final_rounds,
        "entries_per_round": (state.log_index - len(state.participants)) // state.final_round,
        "frequent_entries_per_round": {
            name: count // state.final_round for name, count in recorder.entry_counts.most_common(4)
        },
        "median_ms_after_opening": {
            name: round(
                1000
                * statistics.median(
                    seen[number, command] - seen[number, OpenRound] for number in range(first, last)
                )
            )
            for name, command in (("first_accept", Accept), ("seal", Seal), ("commit", Commit))
        },
        "failed_requests": recorder.failed_request_count,
        **recorder.replica_metrics,
        "mean_round_seconds": round(statistics.mean(durations), 4),
        "median_round_seconds": round(statistics.median(durations), 4),
        # The nearest rank, which is the worst round below 100 rounds.
        "p99_round_seconds": round(sorted(durations)[math.ceil(0.99 * len(durations)) - 1], 4),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=600, help="number of hosts")
    parser.add_argument("--parameters", type=int, default=100_000, help="size of the model")
    parser.add_argument(
        "--rounds", type=int, help="number of measured rounds (default: 20, fewer in large runs)"
    )
    parser.add_argument(
        "--lean-rate",
        type=float,
        default=0,
        help="share of the hosts that are lean clients; keep 0 to compare with another system",
    )
    parser.add_argument("--tls", action="store_true", help="use TLS on every connection")
    parser.add_argument(
        "--client-processes",
        type=int,
        default=max(1, count_usable_cores() // 2),
        help="for the hosts",
    )
    options = parser.parse_args()
    fitting_rounds = DEFAULT_MEASURED_UPDATE_BYTES // (options.hosts * options.parameters)
    default_rounds = max(MIN_DEFAULT_ROUNDS, min(MAX_DEFAULT_ROUNDS, fitting_rounds))
    options.rounds = options.rounds or default_rounds
    print_result(measure_rounds(options), options.json)


if __name__ == "__main__":
    main()
