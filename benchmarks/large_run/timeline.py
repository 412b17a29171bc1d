"""Where a round's time goes: when machines finish each phase, and what they do until then."""

from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median

import numpy as np

from benchmarks.large_run.node import read_result_times
from benchmarks.large_run.records import MachineRecord
from benchmarks.large_run.usage import Sample, compute_rates, read_usage

# In the order of a slot, by the field of `SlotTimes` that ends each.
HOST_PHASES = ("started", "delta_received", "weights_verified", "upload_started", "accepted")
LAST_MACHINE_COUNT = 4
QUANTILES = {"half": 0.5, "ninety_percent": 0.9, "last": 1.0}

# Who finished, and when.
Finishes = list[tuple[str, float]]


@dataclass(frozen=True)
class Cycle:
    """From one seal, through the next round, to that round's finality."""

    sealed: float
    phases: dict[str, Finishes]

    def get_time(self, phase: str, quantile: float) -> float:
        return float(np.quantile([time for _, time in self.phases[phase]], quantile))


class Timeline:
    def __init__(
        self,
        logs_path: Path,
        records: Sequence[MachineRecord],
        host_count: int,
        get_time: Callable[[int], float],
    ) -> None:
        self._records = records
        self._servers = read_usage(logs_path, "servers")
        self._host_machines = read_usage(logs_path, "hosts")
        self._result_times = read_result_times(logs_path)
        self._cycles = list(_list_cycles(logs_path, records, host_count, get_time))

    def build_fields(self) -> dict[str, object]:
        if not self._cycles:
            return {}
        phases = [name for name in self._cycles[0].phases if self._select_cycles(name)]
        return {
            **self._measure_servers(),
            "phases": {name: self._measure_phase(name) for name in phases},
            "usage": self._measure_intervals(),
            "requests": self._measure_requests(),
        }

    def measure_rollback(
        self, seal_indexes: Container[int], convicted: float, recommitted: float
    ) -> dict[str, object]:
        """Return when each aggregator had each new result, and what each server did meanwhile."""
        intervals = [(convicted, recommitted)]
        return {
            "result_seconds": {
                name: [item.time - convicted for item in items if item.seal_index in seal_indexes]
                for name, items in self._result_times.items()
            },
            "servers": {
                machine: compute_rates(samples, intervals)
                | compute_rates(samples, intervals, _get_node_seconds)
                for machine, samples in self._servers.items()
            },
        }

    def _select_cycles(self, phase: str) -> list[Cycle]:
        return [cycle for cycle in self._cycles if cycle.phases[phase]]

    def _measure_phase(self, phase: str) -> dict[str, object]:
        """Return seconds since the seal, as medians over the rounds, and who was in the tails."""
        cycles = self._select_cycles(phase)
        tails = [(cycle.phases[phase], cycle.get_time(phase, 0.9)) for cycle in cycles]
        names = Counter(name for items, start in tails for name, time in items if time > start)
        return {
            **{
                name: median(cycle.get_time(phase, quantile) - cycle.sealed for cycle in cycles)
                for name, quantile in QUANTILES.items()
            },
            "last_in_worst_round": max(item.get_time(phase, 1) - item.sealed for item in cycles),
            "tail_shares": {
                name: count / names.total() for name, count in names.most_common(LAST_MACHINE_COUNT)
            },
        }

    def _measure_intervals(self) -> dict[str, object]:
        """Each interval ends when 90% have finished its phase, and the next one starts then."""
        phases = "result_derived", "delta_received", "weights_verified", "accepted", "next_seal"
        intervals = defaultdict(list)
        for cycle in self._cycles:
            if all(cycle.phases[phase] for phase in phases):
                ends = [cycle.get_time(phase, 0.9) for phase in phases]
                for phase, interval in zip(phases, pairwise([cycle.sealed, *ends]), strict=True):
                    intervals[phase].append(interval)
        return {
            f"until_{phase}": {
                "seconds": fmean(end - start for start, end in items),
                "mean_server": _compute_mean_rates(self._servers, items),
                "mean_host_machine": _compute_mean_rates(self._host_machines, items),
            }
            for phase, items in intervals.items()
        }

    def _measure_servers(self) -> dict[str, object]:
        """Return totals of all server machines, per round, over all measured cycles."""
        cycles = self._select_cycles("next_seal")
        intervals = [(cycle.sealed, cycle.get_time("next_seal", 1)) for cycle in cycles]
        round_seconds = fmean(end - start for start, end in intervals)
        by_role, by_machine = Counter[str](), Counter[str]()
        for samples in self._servers.values():
            for name, rate in compute_rates(samples, intervals, _get_node_seconds).items():
                by_role[name.rpartition("-")[0]] += rate * round_seconds
            for name, rate in compute_rates(samples, intervals).items():
                by_machine[name.replace("cores", "core_seconds")] += rate * round_seconds
        machines = self._servers.values()
        return {
            "server_core_seconds_per_round": by_role.total(),
            "server_core_seconds_by_role": dict(by_role),
            "server_machines_per_round": dict(by_machine),
            "server_peak_memory_bytes": sum(
                max(item.node_memory_bytes for item in samples) for samples in machines
            ),
            "server_peak_disk_bytes": sum(
                max(item.disk_used_bytes for item in samples) - samples[0].disk_used_bytes
                for samples in machines
            ),
        }

    def _measure_requests(self) -> dict[str, object]:
        calls = defaultdict(list)
        for call in (call for record in self._records for call in record.calls):
            calls[call.endpoint_name].append(call)
        return {
            name: {
                "count": len(items),
                "unanswered_count": sum(not item.is_answered for item in items),
                "downloaded_bytes": sum(item.downloaded_bytes for item in items),
                "median_seconds": median(item.seconds for item in items),
                "p99_seconds": float(np.quantile([item.seconds for item in items], 0.99)),
            }
            for name, items in sorted(calls.items())
        }


def _get_node_seconds(sample: Sample) -> Mapping[str, float]:
    return sample.node_cpu_seconds


def _compute_mean_rates(
    machines: Mapping[str, list[Sample]], intervals: Sequence[tuple[float, float]]
) -> dict[str, float]:
    rates = [item for samples in machines.values() if (item := compute_rates(samples, intervals))]
    return {name: fmean(item[name] for item in rates) for name in next(iter(rates), ())}


def _list_cycles(
    logs_path: Path,
    records: Sequence[MachineRecord],
    host_count: int,
    get_time: Callable[[int], float],
) -> Iterable[Cycle]:
    """Yield a cycle for each commit on which the hosts computed a round that was committed too."""
    ledger, result_times = records[0].ledger, read_result_times(logs_path)
    children = {commit.parent_digest: commit for commit in reversed(ledger.commits.values())}
    for digest, commit in ledger.commits.items():
        if not (child := children.get(digest)):
            continue
        phases: dict[str, Finishes] = {"result_derived": []}
        for name, items in result_times.items():
            if times := [item.time for item in items if item.seal_index == commit.seal_index]:
                phases["result_derived"].append((name, max(times)))
        phases["committed"] = [("leader", get_time(commit.commit_index))]
        phases |= {phase: [] for phase in (*HOST_PHASES, "audited")}
        first_passes = {}
        for index, record in enumerate(records):
            for times in record.slots:
                if times.slot.base_digest == digest and times.slot.host_index < host_count:
                    for phase in HOST_PHASES:
                        if time := getattr(times, phase):
                            phases[phase].append((f"hosts-{index}", time))
            for item in record.passes:
                if item.slot.base_digest == digest:
                    passed = item.time, f"hosts-{index}"
                    first_passes[item.slot] = min(first_passes.get(item.slot, passed), passed)
        phases["audited"] = [(name, time) for time, name in first_passes.values()]
        phases["next_seal"] = [("leader", get_time(child.seal_index))]
        final_index = ledger.final_indexes.get(child.round_number)
        phases["final"] = [("leader", get_time(final_index))] if final_index else []
        if phases["accepted"]:
            yield Cycle(get_time(commit.seal_index), phases)
