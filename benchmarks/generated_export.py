"""Writes the export of an honest run of the decoder, without servers.

Every contribution is executed and signed, and the production planner schedules the audits. Batch
sizes and the audit rate resemble those of `roundledger demo` with 600 hosts.
"""

from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from pathlib import Path

from roundledger.ledger.audits.state import Audit
from roundledger.ledger.certification import build_finalization
from roundledger.ledger.conditions import find_finality_blocker, find_open_blocker
from roundledger.ledger.state import create_state
from roundledger.ledger.transition import Outcome, apply_entry
from roundledger.network.runtime import count_usable_cores, tune_garbage_collector
from roundledger.planning.audits.version1 import needs_beacon, plan_audits
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditPass, compute_knowledge_digest
from roundledger.protocol.certificates import Certificate, Cosignature
from roundledger.protocol.contributions import Header, Slot, build_contribution_tree, hash_header
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import encode
from roundledger.protocol.history import FinalRound
from roundledger.protocol.manifest import Policy
from roundledger.protocol.signatures import Signed
from roundledger.storage.local_files import write_file
from roundledger.training.aggregation import StripeState, advance_stripe
from roundledger.training.codecs.base import Int32Array
from roundledger.training.dataset import load_default_text
from roundledger.training.execution import execute_contribution
from roundledger.training.layout import get_update_bytes
from roundledger.training.program import create_initial_stripe
from roundledger.training.registry import build_recipe, load_program
from roundledger.training.warmup import compile_kernels
from roundledger.training.weights import Weights
from roundledger.verify.evidence.proof_files import CertificateEvidence, write_proof_file
from roundledger.verify.exporting.export_directory import (
    ExportDirectory,
    open_export,
    sum_update_file,
)
from roundledger.verify.exporting.export_index import write_index
from roundledger.verify.exporting.export_ledger import SEGMENT_BYTES
from roundledger.verify.replaying.jobs import JobContext
from roundledger.verify.replaying.snapshots import SnapshotFile, scan_export
from tests.support.runs import KeyedRun, build_test_run

AUDITOR_COUNT = 7
AUDIT_CAPACITY = 16
HEADERS_PER_ENTRY = 10
PASSES_PER_ENTRY = 5
# Audits are assigned when fewer than this many are pending.
MIN_PENDING_AUDITS = 90
ENTRY_INTERVAL_MS = 10
WINDOW_MS = 1600


@cache
def _load_inputs(root: Path) -> JobContext:
    tune_garbage_collector()
    return JobContext(open_export(root, None))


def _execute_slots(
    root: Path, round_number: int, parameters: Int32Array, host_indexes: range
) -> dict[Header, tuple[Digest, ...]]:
    """In a worker: store the update of each host, and return its header and step digests."""
    context, weights, step_digests = _load_inputs(root), Weights.from_stripes([parameters]), {}
    with context.directory.get_updates_path(round_number, stripe_index=0).open("r+b") as file:
        file.seek(host_indexes.start * get_update_bytes(context.program.recipe, stripe_index=0))
        for index in host_indexes:
            slot = Slot(round_number, weights.digest, index)
            execution = execute_contribution(context.program, slot, weights, context.dataset)
            file.write(execution.stripe_payloads[0])
            result = execution.compute_result(context.directory.run.run_id, slot)
            header = Header(slot, index, result.update_digest, result.trace_commitment)
            step_digests[header] = execution.step_digests
    return step_digests


class _ExportGenerator:
    def __init__(self, root: Path, keyed_run: KeyedRun, host_count: int) -> None:
        self.state = create_state(keyed_run.run)
        self._keyed_run = keyed_run
        self._directory = ExportDirectory(root, keyed_run.run)
        self._directory.write_manifest()
        write_file(self._directory.dataset_path, keyed_run.text)
        program = load_program(self.state.manifest.recipe)
        self._stripe = StripeState.from_weights(program.recipe, create_initial_stripe(program, 0))
        self._host_indexes = range(host_count)
        self._auditor_indexes = range(host_count, host_count + AUDITOR_COUNT)
        self._keys = list(map(keyed_run.get_participant_key, range(self._auditor_indexes.stop)))
        self._step_digests: dict[Header, tuple[Digest, ...]] = {}
        self._segment: list[bytes] = []
        for index in range(self._auditor_indexes.stop):
            roles = {"is_host": index < host_count, "is_auditor": index >= host_count}
            self._log_command(entries.Enroll(keyed_run.build_enrollment(index, **roles)))

    def train_round(self, pool: ProcessPoolExecutor) -> None:
        state, round_number = self.state, self.state.head_round + 1
        self._log_command(entries.OpenRound(round_number))
        open_index = state.log_index
        path = self._directory.get_updates_path(round_number, stripe_index=0)
        path.parent.mkdir(exist_ok=True)
        path.touch()
        hosts, recipe = self._host_indexes, state.manifest.recipe
        batches = [hosts[start : start + HEADERS_PER_ENTRY] for start in hosts[::HEADERS_PER_ENTRY]]
        execute = partial(_execute_slots, self._directory.root, round_number, self._stripe.weights)
        for batch in pool.map(execute, batches):
            self._step_digests |= batch
            headers = (self._keys[item.executor_index].sign(state.run_id, item) for item in batch)
            self._log_command(entries.Accept(tuple(headers)))
            self.advance_audits()
        stripe_sum, _ = sum_update_file(path, recipe, 0, len(hosts))
        self._stripe, _, result = advance_stripe(recipe, self._stripe, stripe_sum)
        self._log_command(entries.Seal(open_index))
        seal_index = state.log_index
        self._log_command(entries.Commit(seal_index, (result,)))
        screened_hosts = tuple(self._host_indexes[: state.audits.policy.screen_count])
        self._log_command(entries.RecordScreens(seal_index, screened_hosts))

    def advance_audits(self) -> None:
        """Log one batch of passes, and any reveal, assignment or finalization that is due."""
        state = self.state
        if needs_beacon(state, state.time_ms):
            value = self._keyed_run.beacon.compute_value(state.audits.beacon_position + 1)
            self._log_command(entries.RevealBeacon(value))
        assigned = [audit for audit in state.audits.pending.values() if audit.assignees]
        assigned.sort(key=lambda audit: not audit.is_required)
        passes = tuple(map(self._sign_pass, assigned[:PASSES_PER_ENTRY]))
        self._log_command(entries.RecordPasses(passes) if passes else entries.Tick())
        if len(assigned) < MIN_PENDING_AUDITS:
            capacities = dict.fromkeys(self._auditor_indexes, AUDIT_CAPACITY)
            if command := plan_audits(state, state.time_ms, capacities):
                self._log_command(command)
        if (oldest := state.oldest_round) and not find_finality_blocker(
            state, oldest, state.time_ms
        ):
            final_round = self._log_command(entries.Finalize(oldest.seal_index)).final_round
            if state.is_run_complete:
                headers = [item.header for item in oldest.contributions.values()]
                self._complete_export(final_round, headers)

    def _sign_pass(self, audit: Audit) -> Signed[AuditPass]:
        run_id, header, index = self.state.run_id, audit.signed_header.body, audit.assignees[-1]
        knowledge_digest = compute_knowledge_digest(run_id, index, self._step_digests[header])
        body = AuditPass(
            index, audit.contribution_id, hash_header(run_id, header), knowledge_digest
        )
        return self._keys[index].sign(run_id, body)

    def _log_command(self, command: entries.Command) -> Outcome:
        state, segment = self.state, self._segment
        segment.append(encode(entries.Entry(state.time_ms + ENTRY_INTERVAL_MS, command)))
        outcome = apply_entry(state, segment[-1])
        if outcome.rejection:
            raise SystemExit(f"ledger entry {state.log_index} is rejected: {outcome.rejection}")
        if sum(map(len, segment)) >= SEGMENT_BYTES or state.is_run_complete:
            self._directory.write_segment(state.log_index + 1 - len(segment), segment)
            segment.clear()
        return outcome

    def _complete_export(self, final_round: FinalRound, headers: Sequence[Header]) -> None:
        directory, run = self._directory, self._directory.run
        snapshots = []
        for item in scan_export(directory, self.state.link):
            if isinstance(item, SnapshotFile):
                write_file(item.snapshot.get_path(directory), item.data)
                snapshots.append(item.snapshot)
        root = build_contribution_tree(run.run_id, headers).root
        finalization = build_finalization(self.state, final_round, root, {}, {})
        cosignatures = tuple(
            Cosignature(index, key.sign(run.run_id, finalization).signature)
            for index, key in enumerate(self._keyed_run.replica_keys)
        )
        certificate = Certificate(run.signed_manifest, finalization, cosignatures)
        write_proof_file(directory.certificate_path, CertificateEvidence(certificate))
        write_index(directory, snapshots)


def generate_export(root: Path, host_count: int, round_count: int) -> None:
    policy = Policy(
        window_ms=WINDOW_MS,
        start_host_count=host_count,
        last_round=round_count,
        seal_when_complete=True,
    )
    recipe = build_recipe(settings={"shard_count": host_count})
    compile_kernels([recipe.update_codec])
    keyed_run = build_test_run(policy, recipe=recipe, text=load_default_text())
    generator = _ExportGenerator(root, keyed_run, host_count)
    with ProcessPoolExecutor(count_usable_cores()) as pool:
        while not generator.state.is_run_complete:
            if find_open_blocker(generator.state):
                generator.advance_audits()
            else:
                generator.train_round(pool)
