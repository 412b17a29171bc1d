"""Run 10,000 rounds with faults, and compare the servers at the end with those after a tenth.

Hosts upload 256-byte synthetic updates to three machines, each a replica and an aggregator. Every
tenth of the run has the same faults and ends with the same measurement, under load. Machine 0 is
never restarted, so that no restart hides a leak.
"""

import argparse
import asyncio
import json
import os
import shutil
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import psutil
import uvloop

from benchmarks.reporting import create_parser, fetch_metric, print_progress, print_result
from roundledger.client.duties.context import ParticipantSettings
from roundledger.harness.behaviors import CorruptOperation
from roundledger.harness.cluster import NODE_MODULE
from roundledger.harness.fleet_messages import FleetSettings
from roundledger.harness.local_run import LocalRun, start_local_run
from roundledger.harness.scripted import ParticipantSpec
from roundledger.ledger.transition import Outcome
from roundledger.network.runtime import count_usable_cores
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    AuditSettings,
    ClusterSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY
from roundledger.protocol.rpc import NodeRole
from roundledger.training.dataset import load_default_text
from roundledger.training.layout import get_update_bytes
from roundledger.training.warmup import compile_kernels
from roundledger.verify.exporting.export import export_run
from roundledger.verify.replaying.replay import replay_export

PERIOD_COUNT = 10
# With its scale, an int8 update of this many parameters has 256 bytes.
PARAMETER_COUNT = 254
AUDITOR_COUNT = 6
FAULT_SECONDS = 2
REPAIR_POLL_SECONDS = 5
PROGRESS_INTERVAL_ROUNDS = 100
# For each fault, and for the rounds between two faults.
STEP_TIMEOUT_SECONDS = 900
MEASURED_NODES = ("replica-1", "aggregator-1", "referee-1")
FAULTY_NODES = ("replica-2", "aggregator-2")
INCOMPLETE_ROUNDS_METRIC = "roundledger_aggregator_incomplete_final_rounds"
DISK_BLOCK_BYTES = 512


class EnduranceRun:
    def __init__(self, local_run: LocalRun, options: argparse.Namespace) -> None:
        self._owner, self._cluster = local_run.owner, local_run.cluster
        self._fleet, self._observer = local_run.fleet, local_run.observer
        self._options = options
        self._host_specs = list(map(ParticipantSpec, self._owner.create_invitations(options.hosts)))
        self._start_seconds = time.monotonic()
        self._observer.listeners.append(self._observe_entry)
        self.cheater_indexes: list[int] = []
        self.fault_count = 0
        # By the final round at each wipe: until the replica and the aggregator are both ready.
        self.wiped_ready_seconds: dict[int, float] = {}

    async def run_periods(self) -> list[dict[str, Any]]:
        """Return the measurement of each period, once every round is final."""
        settings = ParticipantSettings(audit_capacity=MAX_AUDIT_CAPACITY)
        invitations = self._owner.create_invitations(AUDITOR_COUNT, is_host=False, is_auditor=True)
        auditor_specs = [ParticipantSpec(item, settings=settings) for item in invitations]
        await self._fleet.start_participants(auditor_specs + self._host_specs)
        faults = (
            self._wipe_machine,
            self._pause_leader,
            self._add_cheater,
            self._kill_machine,
            self._restart_hosts,
        )
        period_rounds, measurements = self._options.rounds // PERIOD_COUNT, []
        for first_round in range(0, PERIOD_COUNT * period_rounds, period_rounds):
            for index, inject_fault in enumerate(faults, 1):
                await self._wait_for_round(first_round + index * period_rounds // (len(faults) + 1))
                await asyncio.wait_for(inject_fault(), STEP_TIMEOUT_SECONDS)
                self.fault_count += 1
            await self._wait_for_round(first_round + period_rounds)
            measurements.append(await self._measure_servers())
            print_progress(json.dumps(measurements[-1]))
        await self._fleet.stop_participants(range(self._options.hosts))
        ending = self._observer.wait_for_state(lambda state: state.final_round == state.head_round)
        await asyncio.wait_for(ending, STEP_TIMEOUT_SECONDS)
        return measurements

    async def wait_for_repair(self) -> None:
        """Wait until the wiped aggregator holds every final round again."""
        url = f"{self._cluster.node_urls[FAULTY_NODES[1]]}/metrics"
        async with asyncio.timeout(STEP_TIMEOUT_SECONDS):
            while count := await asyncio.to_thread(fetch_metric, url, INCOMPLETE_ROUNDS_METRIC):
                print_progress(f"the wiped aggregator lacks {count:.0f} rounds")
                await asyncio.sleep(REPAIR_POLL_SECONDS)

    def _observe_entry(self, outcome: Outcome) -> None:
        # Six million contributions would fill this process's memory.
        self._observer.final_rounds.clear()
        final_round = self._observer.state.final_round
        if outcome.final_round and final_round % PROGRESS_INTERVAL_ROUNDS == 0:
            seconds = time.monotonic() - self._start_seconds
            print_progress(f"round {final_round} at {seconds:.0f} s: {self._read_memory_mb()} MB")

    async def _wait_for_round(self, round_number: int) -> None:
        reached = self._observer.wait_for_state(lambda state: state.final_round >= round_number)
        await asyncio.wait_for(reached, STEP_TIMEOUT_SECONDS)

    async def _start_nodes(self, *node_names: str) -> None:
        self._cluster.start_nodes(*node_names)
        await self._cluster.wait_until_ready(*node_names, timeout_seconds=STEP_TIMEOUT_SECONDS)

    async def _wipe_machine(self) -> None:
        await asyncio.gather(*map(self._cluster.wipe_node, FAULTY_NODES))
        final_round, start_seconds = self._observer.state.final_round, time.monotonic()
        await self._start_nodes(*FAULTY_NODES)
        self.wiped_ready_seconds[final_round] = seconds = time.monotonic() - start_seconds
        print_progress(f"the wiped machine is ready after {seconds:.1f} s")

    async def _kill_machine(self) -> None:
        self._cluster.kill_nodes(*FAULTY_NODES)
        await asyncio.sleep(FAULT_SECONDS)
        await self._start_nodes(*FAULTY_NODES)

    async def _pause_leader(self) -> None:
        leader_name = await self._cluster.find_leader()
        self._cluster.pause_nodes(leader_name)
        await asyncio.sleep(FAULT_SECONDS)
        self._cluster.resume_nodes(leader_name)

    async def _add_cheater(self) -> None:
        (invitation,) = self._owner.create_invitations(1)
        spec = ParticipantSpec(invitation, (CorruptOperation(first_round=1),))
        self.cheater_indexes.append(spec.participant_index)
        await self._fleet.start_participants([spec])
        await self._observer.wait_for_state(
            lambda state: spec.participant_index in state.convictions
        )

    async def _restart_hosts(self) -> None:
        specs = self._host_specs[::10]
        await self._fleet.stop_participants(spec.participant_index for spec in specs)
        await self._fleet.start_participants(specs)

    def _read_memory_mb(self) -> dict[str, float]:
        pids = self._cluster.get_pids().items()
        return {name: round(psutil.Process(pid).memory_info().rss / 1e6, 1) for name, pid in pids}

    async def _measure_servers(self) -> dict[str, Any]:
        final_round, memory_mb = self._observer.state.final_round, self._read_memory_mb()
        seconds: dict[str, list[float]] = {name: [] for name in MEASURED_NODES}
        cpu_seconds: dict[str, list[float]] = {name: [] for name in MEASURED_NODES}
        import_seconds = []
        for _ in range(self._options.restarts):
            import_seconds.append(await measure_import_seconds())
            for name in MEASURED_NODES:
                self._cluster.kill_nodes(name)
                start_seconds = time.monotonic()
                await self._start_nodes(name)
                seconds[name].append(time.monotonic() - start_seconds)
                process = psutil.Process(self._cluster.get_pids()[name])
                cpu_seconds[name].append(sum(process.cpu_times()[:2]))
                self.fault_count += 1
        return {
            "final_round": final_round,
            "memory_mb": memory_mb,
            "restart_seconds": compute_medians(seconds),
            "restart_cpu_seconds": compute_medians(cpu_seconds),
            "import_seconds": round(statistics.median(import_seconds), 3),
            "load_average": round(os.getloadavg()[0], 1),
        }


async def measure_import_seconds() -> float:
    """Time a start that reads no data, to tell a slower machine from a slower restart."""
    start_seconds = time.monotonic()
    process = await asyncio.create_subprocess_exec(sys.executable, "-c", f"import {NODE_MODULE}")
    await process.wait()
    return time.monotonic() - start_seconds


def compute_medians(samples: dict[str, list[float]]) -> dict[str, float]:
    return {name: round(statistics.median(values), 3) for name, values in samples.items()}


def compute_ratios(values: dict[str, float], references: dict[str, float]) -> dict[str, float]:
    ratios = {name: values[name] / reference for name, reference in references.items()}
    ratios["total"] = sum(values.values()) / sum(references.values())
    return {name: round(ratio, 3) for name, ratio in ratios.items()}


def measure_disk_bytes(directory: Path) -> int:
    return DISK_BLOCK_BYTES * sum(path.stat().st_blocks for path in directory.rglob("*"))


def build_settings(host_count: int) -> RunSettings:
    return RunSettings(
        training=TrainingSettings(
            "synthetic", program_settings={"parameter_count": PARAMETER_COUNT}
        ),
        rounds=RoundSettings(
            round_seconds=5, window_seconds=1, start_host_count=host_count, seal_when_complete=True
        ),
        audits=AuditSettings(audit_rate=0.05, best_effort=False),
        cluster=ClusterSettings(referee_count=2),
    )


async def measure_endurance(options: argparse.Namespace, directory: Path) -> dict[str, object]:
    owner = create_run(directory / "run", build_settings(options.hosts), text=load_default_text())
    recipe, export_path = owner.run.manifest.recipe, directory / "export"
    compile_kernels([recipe.update_codec])
    async with start_local_run(
        owner,
        process_count=options.client_processes,
        on_event=lambda _: None,
        fleet_settings=FleetSettings(event_names=frozenset()),
    ) as local_run:
        endurance_run, start_seconds = EnduranceRun(local_run, options), time.monotonic()
        measurements = await endurance_run.run_periods()
        end_seconds = time.monotonic()
        print_progress("exporting the run")
        await export_run(local_run.connection.session, owner.run, export_path)
        exported_seconds = time.monotonic()
        await endurance_run.wait_for_repair()
    nodes = local_run.cluster.nodes
    disk_bytes = {name: measure_disk_bytes(node.data_directory) for name, node in nodes.items()}
    print_progress(f"replaying the export; the disks hold {disk_bytes} bytes")
    replay_start_seconds = time.monotonic()
    report = replay_export(
        export_path, owner.run.manifest.owner_key, thread_count=count_usable_cores()
    )
    convictions = (*report.convictions, *(item.conviction for item in report.probations))
    convicted = sorted({item.participant_index for item in convictions})
    if convicted != endurance_run.cheater_indexes:
        raise SystemExit(f"{convicted} were convicted, expected {endurance_run.cheater_indexes}")

    # A replica must keep the ledger, and an aggregator every final update and delta.
    update_bytes, update_count = (
        get_update_bytes(recipe, 0),
        report.checked_counts["stored_updates"],
    )
    role_bytes = {
        NodeRole.REPLICA: sum(path.stat().st_size for path in (export_path / "ledger").iterdir()),
        NodeRole.AGGREGATOR: update_bytes * (update_count + report.final_rounds),
    }
    required_bytes = {
        name: size for role, size in role_bytes.items() for name in nodes if name.startswith(role)
    }
    first, last = measurements[0], measurements[-1]
    return {
        "hosts": options.hosts,
        "update_bytes": update_bytes,
        "replayed_rounds": report.final_rounds,
        "replayed_updates": update_count,
        "fault_count": endurance_run.fault_count,
        "wiped_ready_seconds": endurance_run.wiped_ready_seconds,
        "rollback_count": report.epoch,
        "mean_round_seconds": round((end_seconds - start_seconds) / report.final_rounds, 3),
        "export_seconds": round(exported_seconds - end_seconds, 1),
        "replay_seconds": round(time.monotonic() - replay_start_seconds, 1),
        "memory_ratio": compute_ratios(last["memory_mb"], first["memory_mb"]),
        "restart_ratio": compute_ratios(last["restart_seconds"], first["restart_seconds"]),
        "disk_bytes": disk_bytes,
        "disk_ratio": compute_ratios(disk_bytes, required_bytes),
        "measurements": measurements,
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=600, help="number of hosts")
    parser.add_argument("--rounds", type=int, default=10_000, help="least number of final rounds")
    parser.add_argument("--restarts", type=int, default=5, help="per node and measurement")
    parser.add_argument(
        "--client-processes",
        type=int,
        default=max(1, count_usable_cores() // 4),
        help="for participants",
    )
    options = parser.parse_args()
    # `TMPDIR` selects the disk. The full run needs 12 GB, which a failure leaves for diagnosis.
    directory = Path(tempfile.mkdtemp(prefix="roundledger-endurance-"))
    print_progress(f"running in {directory}")
    print_result(uvloop.run(measure_endurance(options, directory)), options.json)
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
