"""Time a wiped replica, and one with a damaged snapshot, on real processes after a long run.

The production planner writes the ledger without servers. Its digests and signatures are random
bytes, which applying an entry never verifies, so only the replicas run.
"""

import argparse
import asyncio
import shutil
import tempfile
import time
from pathlib import Path
from random import Random

import uvloop

from benchmarks.endurance import fetch_metric
from benchmarks.reporting import create_parser, measure_seconds, print_result, summarize_samples
from roundledger.consensus.log import Outline, StoredState, Write
from roundledger.consensus.messages import HardState, LogPosition, create_entry
from roundledger.harness.cluster import LocalCluster
from roundledger.ledger.audits.duties import group_audit_tasks
from roundledger.ledger.snapshots import hash_encoded_state
from roundledger.ledger.transition import apply_entry
from roundledger.network.runtime import tune_garbage_collector
from roundledger.owner.ordering.signing import Owner
from roundledger.owner.setup.creation import create_run
from roundledger.owner.setup.settings import (
    AuditSettings,
    RoundSettings,
    RunSettings,
    TrainingSettings,
)
from roundledger.protocol import entries
from roundledger.protocol.api import nodes
from roundledger.protocol.api.participation import MAX_AUDIT_CAPACITY, Presence
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.contributions import Header, Slot, hash_header
from roundledger.protocol.encoding import encode
from roundledger.protocol.signatures import Signed
from roundledger.server.replica.leader.planner import Planner
from roundledger.server.replica.log.store import LogStore
from roundledger.server.replica.presence import pack_presence
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state import history_records, snapshots
from roundledger.storage.disk import FileDisk
from roundledger.storage.record_log import RecordLog
from roundledger.storage.snapshot import write_snapshot
from roundledger.training.dataset import load_default_text
from tests.support.runs import build_test_run

AUDITOR_COUNT = 6
HEADERS_PER_STEP = 100
STEP_MS = 100
ENTRIES_PER_WRITE = 1_000
TIMEOUT_SECONDS = 900
COPY_METRICS = ("roundledger_replica_uncopied_entries", "roundledger_replica_uncopied_rounds")


class LedgerWriter:
    """Fills one replica's data directory."""

    def __init__(self, owner: Owner, disk: FileDisk, host_count: int) -> None:
        self.snapshot = snapshots.create_snapshot(owner.run)
        self.apply_seconds = 0.0
        self._state, self._disk, self._random = self.snapshot.state, disk, Random(0)
        beacons = owner.directory.get_node_directory("replica-0").read_beacons()
        self._planner = Planner(self._state, 1, ReplicaSettings(), beacons)
        self._store = LogStore(disk, is_only_copy=True)
        self._payloads: list[bytes] = []
        self._records: list[history_records.Records] = []
        auditor_indexes = range(host_count, host_count + AUDITOR_COUNT)
        self._presences = [
            pack_presence(Presence(index, MAX_AUDIT_CAPACITY, False)) for index in auditor_indexes
        ]
        keyed_run = build_test_run(owner.run.manifest.policy)
        for index in range(auditor_indexes.stop):
            roles = {"is_host": index < host_count, "is_auditor": index >= host_count}
            self._log_command(entries.Enroll(keyed_run.build_enrollment(index, **roles)))

    def write_rounds(self, round_count: int) -> None:
        now_ms = 0
        while self._state.final_round < round_count:
            now_ms += STEP_MS
            self._planner.add_presences(self._presences, now_ms)
            self._send_reports(now_ms)
            for command in self._planner.plan_commands(now_ms):
                self._log_command(command)
                if isinstance(command, entries.Commit):
                    self._log_command(entries.RecordScreens(command.seal_index, ()))
            self._pass_audits()
            if len(self._payloads) >= ENTRIES_PER_WRITE:
                self._flush_writes()
        self._flush_writes()
        write_snapshot(self._disk, snapshots.SNAPSHOT_NAME, self.encode_snapshot())

    def encode_snapshot(self) -> bytes:
        return snapshots.encode_snapshot(self.snapshot)[0]

    def _send_reports(self, now_ms: int) -> None:
        state, draw, headers = self._state, self._random.randbytes, []
        if round_ := state.open_round:
            for index in sorted(state.active_hosts - round_.contributions.keys())[
                :HEADERS_PER_STEP
            ]:
                slot = Slot(round_.round_number, round_.base_digest, index)
                headers.append(Signed(Header(slot, index, draw(32), draw(32)), draw(64)))
        result = StripeResult(draw(32), draw(32), draw(32), draw(32))
        results = tuple(nodes.SealResult(item.seal_index, result) for item in state.sealed_rounds)
        held = tuple(item.seal_index for item in state.rounds.values() if item.commit)
        for index in range(state.manifest.aggregator_count):
            stripe = nodes.StripeReport(0, () if index else tuple(headers), results, held)
            self._planner.add_report(nodes.AggregatorReport(index, (stripe,), True, 1), now_ms)

    def _pass_audits(self) -> None:
        run_id, draw = self._state.run_id, self._random.randbytes
        if bodies := [
            AuditPass(index, task.contribution_id, hash_header(run_id, task.header.body), draw(32))
            for index, tasks in group_audit_tasks(self._state).items()
            for task in tasks
        ]:
            self._log_command(
                entries.RecordPasses(tuple(Signed(item, draw(64)) for item in bodies))
            )

    def _log_command(self, command: entries.Command) -> None:
        self._payloads.append(encode(entries.Entry(self._planner.clock.time_ms, command)))
        start_seconds = time.perf_counter()
        outcome = apply_entry(self._state, self._payloads[-1])
        if outcome.final_round:
            self._records.append(history_records.derive_records(outcome.final_round, self.snapshot))
        self.apply_seconds += time.perf_counter() - start_seconds
        self._planner.observe_entry(outcome)

    def _flush_writes(self) -> None:
        state, outline = self._state, Outline((LogPosition(0, 0), LogPosition(1, 1)))
        numbered = enumerate(self._payloads, state.log_index + 1 - len(self._payloads))
        log_entries = tuple(create_entry(1, index, payload) for index, payload in numbered)
        self._store.write(Write(StoredState(HardState(1), outline, state.log_index), log_entries))
        first_round = state.final_round + 1 - len(self._records)
        directories = history_records.DETAILS_DIRECTORY, history_records.TOTALS_DIRECTORY
        for index, directory in enumerate(directories):
            log = RecordLog(self._disk, directory)
            history_records.write_records(log, first_round, [item[index] for item in self._records])
            log.close()
        self._payloads, self._records = [], []


async def measure_start(cluster: LocalCluster, name: str) -> tuple[float, float]:
    """Return the seconds until the replica serves, and until it has copied all history."""
    start_seconds, url = time.monotonic(), f"{cluster.node_urls[name]}/metrics"
    cluster.start_nodes(name)
    await cluster.wait_until_ready(name, timeout_seconds=TIMEOUT_SECONDS)
    ready_seconds = time.monotonic() - start_seconds
    for metric_name in COPY_METRICS:
        while await asyncio.to_thread(fetch_metric, url, metric_name):  # noqa: ASYNC110
            await asyncio.sleep(0.2)
    return ready_seconds, time.monotonic() - start_seconds


async def measure_catch_up(options: argparse.Namespace, directory: Path) -> dict[str, object]:
    settings = RunSettings(
        training=TrainingSettings("synthetic"),
        rounds=RoundSettings(
            window_seconds=STEP_MS / 1000 * 4 * options.hosts / HEADERS_PER_STEP,
            start_host_count=options.hosts,
            seal_when_complete=True,
        ),
        audits=AuditSettings(audit_rate=options.audit_rate, best_effort=False),
    )
    owner = create_run(directory, settings, text=load_default_text())
    cluster, names = LocalCluster(directory), owner.run.manifest.list_replica_names()
    cluster.nodes = {name: cluster.nodes[name] for name in names}
    first_path, *other_paths = (node.data_directory for node in cluster.nodes.values())
    writer = LedgerWriter(owner, FileDisk(first_path), options.hosts)
    writer.write_rounds(options.rounds)
    for path in other_paths:
        shutil.copytree(first_path, path)
    wiped_seconds, damaged_seconds = [], []
    async with cluster:
        for _ in range(options.repeats):
            await cluster.wipe_node(names[0])
            wiped_seconds.append(await measure_start(cluster, names[0]))
            cluster.kill_nodes(names[0])
            (first_path / snapshots.SNAPSHOT_NAME).write_bytes(b"damaged")
            damaged_seconds.append((await measure_start(cluster, names[0]))[0])
    *segment_paths, _ = sorted(other_paths[0].glob("log/*.segment"))
    for path in segment_paths:
        # The frames differ in their sync marks, but not in their sizes.
        if path.stat().st_size != (first_path / "log" / path.name).stat().st_size:
            raise SystemExit(f"the wiped replica's copy of {path.name} is incomplete")
    hash_seconds = [
        measure_seconds(lambda: hash_encoded_state(writer.encode_snapshot())) for _ in range(9)
    ]
    return {
        "log_bytes": sum(path.stat().st_size for path in segment_paths),
        "apply_whole_log_seconds": writer.apply_seconds,
        "wiped_ready_seconds": summarize_samples([ready for ready, _ in wiped_seconds]),
        "wiped_copied_seconds": summarize_samples([copied for _, copied in wiped_seconds]),
        "damaged_snapshot_ready_seconds": summarize_samples(damaged_seconds),
        "state_bytes": len(writer.encode_snapshot()),
        "state_hash_seconds": summarize_samples(hash_seconds),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--hosts", type=int, default=600, help="number of hosts")
    parser.add_argument("--rounds", type=int, default=9_000, help="number of final rounds")
    parser.add_argument("--audit-rate", type=float, default=0.05, help="audited share")
    parser.add_argument("--repeats", type=int, default=3, help="of each measurement")
    options = parser.parse_args()
    tune_garbage_collector()
    # `TMPDIR` selects the disk. The defaults need 5 GB.
    with tempfile.TemporaryDirectory(prefix="roundledger-catch-up-") as name:
        print_result(uvloop.run(measure_catch_up(options, Path(name) / "run")), options.json)


if __name__ == "__main__":
    main()
