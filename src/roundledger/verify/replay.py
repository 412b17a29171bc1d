"""Offline replay: derives every final checkpoint from an export and checks every claim in it."""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.ledger.authentication import (
    get_public_key,
    iterate_signed_statements,
    verify_command_signatures,
)
from roundledger.ledger.certification import (
    add_unaudited_counts,
    build_final_slot,
    build_finalization,
)
from roundledger.ledger.state import Contribution, LedgerState
from roundledger.protocol import entries
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.contributions import Header, build_contribution_tree
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.history import Advisory, CommittedRound, Conviction, FinalRound
from roundledger.protocol.signatures import PublicKey, parse_public_key
from roundledger.verify.export_directory import open_export
from roundledger.verify.job_runner import JobRunner, choose_process_count
from roundledger.verify.jobs import (
    AuditedHeader,
    JobContext,
    Mismatch,
    SignatureJob,
    verify_logged_signature,
)
from roundledger.verify.ledger_scan import ScannedEntry, scan_ledger
from roundledger.verify.recomputation import Recomputation
from roundledger.verify.reporting import ProgressCallback, ignore_progress, label_errors
from roundledger.verify.task_window import TaskWindow

SIGNATURES_PER_TASK = 512


class ReexecutionMismatchError(VerificationError):
    """The export is intact, but its final rounds hold fake contributions or false passes."""

    def __init__(self, mismatches: Iterable[Mismatch]) -> None:
        self.mismatches = sorted(mismatches)
        descriptions = "; ".join(
            f"round {item.round_number}, host {item.host_index}: {item.description}"
            for item in self.mismatches
        )
        super().__init__(f"re-execution differs in {descriptions}")


@dataclass(frozen=True)
class ReplayReport:
    run_id: Digest
    owner_key: PublicKey
    final_rounds: int
    final_checkpoint_digest: Digest
    epoch: int
    convictions: tuple[Conviction, ...]
    advisories: tuple[Advisory, ...]
    # How many of each kind of object the replay checked.
    checked_counts: dict[str, int]


def replay_export(
    root: Path | str,
    owner_key: PublicKey | str | None = None,
    *,
    reexecute: bool = False,
    thread_count: int = 1,
    report_progress: ProgressCallback = ignore_progress,
) -> ReplayReport:
    """Raise an error that names any missing file or mismatch. Progress counts rounds.

    Without `owner_key`, the caller must compare the report's key with one that it trusts.
    """
    root = Path(root)
    owner_key = None if owner_key is None else parse_public_key(owner_key)
    directory = open_export(root, owner_key)
    certified = directory.read_certificate().finalization
    # This first pass also authenticates the whole chain before the transition sees an entry.
    disputed_headers = _collect_final_disputes(directory.iterate_entries(certified.as_of))
    process_count = choose_process_count(
        directory, certified.lineage_contribution_count, reexecute, thread_count
    )
    with (
        JobRunner(JobContext(directory), process_count) as runner,
        # The further threads keep the workers busy while tasks wait for each other.
        TaskWindow(thread_count + process_count) as window,
    ):
        replay = _Replay(runner, certified, disputed_headers, window, reexecute)
        for entry in scan_ledger(directory.run, directory.iterate_entries(certified.as_of)):
            replay.check_entry(entry)
            if entry.outcome.final_round:
                report_progress(entry.state.final_round, certified.round_number)
        replay.submit_signatures()
    state = entry.state
    with label_errors(directory.certificate_path):
        replay.verify_finalization(state)
    if replay.recomputation.mismatches:
        raise ReexecutionMismatchError(replay.recomputation.mismatches)
    return ReplayReport(
        run_id=state.run_id,
        owner_key=state.manifest.owner_key,
        final_rounds=state.final_round,
        final_checkpoint_digest=state.build_checkpoint(state.final_commit).compute_digest(),
        epoch=state.epoch,
        convictions=tuple(state.convictions.values()),
        advisories=tuple(state.advisories),
        checked_counts={"entries": state.log_index, **replay.counts},
    )


def _collect_final_disputes(encoded_entries: Iterable[bytes]) -> set[Header]:
    """Return the headers challenged after finality, so that replay need remember only those."""
    commands = (decode(entry, entries.Entry).command for entry in encoded_entries if entry)
    return {claim[0] for claim in map(_find_final_claim, commands) if claim}


def _find_final_claim(command: entries.Command) -> tuple[Header, entries.FinalSlot] | None:
    match command:
        case entries.OpenDispute(challenge, final_slot) if final_slot:
            return challenge.body.header.body, final_slot
        case entries.RecordVerdict(verdict, final_slot) if final_slot:
            return verdict.header.body, final_slot
    return None


def _run_entry_check(log_index: int, check: Callable[[], object]) -> None:
    with label_errors(f"ledger entry {log_index}"):
        check()


class _Replay:
    """Checks what the transition takes on trust."""

    def __init__(
        self,
        runner: JobRunner,
        certified: Finalization,
        disputed_headers: set[Header],
        window: TaskWindow,
        reexecute: bool,
    ) -> None:
        self._run = runner.context.directory.run
        self._program = runner.context.program
        self._runner = runner
        self.recomputation = Recomputation(runner, window)
        self.counts = Counter(
            participant_signatures=0,
            stored_updates=0,
            reexecuted_contributions=0,
            referee_reexecutions=0,
            fraud_proofs=0,
            equivocation_proofs=0,
        )
        self._certified = certified
        self._window = window
        self._reexecute = reexecute
        self._signatures = SignatureJob()
        # By contribution id, then by auditor index.
        self._knowledge_digests: dict[int, dict[int, list[Digest]]] = {}
        self._disputed_headers = disputed_headers
        self._final_slots: dict[Header, entries.FinalSlot] = {}
        self._parent_commit: CommittedRound | None = None
        self._unaudited_counts: dict[int, int] = {}
        # The certified round and its contribution root.
        self._certified_round: tuple[FinalRound, Digest] | None = None

    def check_entry(self, entry: ScannedEntry) -> None:
        state, command = entry.state, entry.outcome.command
        if command is None:
            return
        self._check_signatures(state, command)
        if entry.outcome.rejection is not None:
            return
        if (claim := _find_final_claim(command)) and claim not in self._final_slots.items():
            raise VerificationError(
                f"ledger entry {state.log_index}: final_slot does not describe a "
                "contribution of a final round"
            )
        match command:
            case entries.RecordPasses(passes) if self._reexecute:
                for body in (signed.body for signed in passes):
                    by_auditor = self._knowledge_digests.setdefault(body.contribution_id, {})
                    by_auditor.setdefault(body.auditor_index, []).append(body.knowledge_digest)
            case entries.RecordVerdict(verdict):
                for proof in verdict.fraud_proofs:
                    key = get_public_key(state, proof.party_index)
                    check = partial(verify_fraud_proof, state.run_id, self._program, proof, key)
                    self._window.submit_task(_run_entry_check, state.log_index, check)
                    self.counts["fraud_proofs"] += 1
                if entry.base_path:
                    self.recomputation.submit_verdict(state.log_index, verdict, entry.base_path)
                    self.counts["referee_reexecutions"] += 1
            case entries.RecordEquivocation():
                # The transition has checked that the two signed headers conflict.
                self.counts["equivocation_proofs"] += 1
            case entries.Finalize() if entry.outcome.final_round:
                self._check_final_round(state, entry.outcome.final_round, entry.final_contributions)

    def submit_signatures(self) -> None:
        self._window.submit_task(self._runner.run_job, self._signatures, type(None))
        self._signatures = SignatureJob()

    def verify_finalization(self, state: LedgerState) -> None:
        if self._certified_round is None:
            raise VerificationError(f"the ledger has no final round {self._certified.round_number}")
        derived = build_finalization(state, *self._certified_round, self._unaudited_counts)
        wrong_fields = [
            name
            for name in derived.__struct_fields__
            if getattr(derived, name) != getattr(self._certified, name)
        ]
        if wrong_fields:
            raise VerificationError(f"the ledger contradicts the fields {', '.join(wrong_fields)}")

    def _check_signatures(self, state: LedgerState, command: entries.Command) -> None:
        if isinstance(command, entries.Enroll | entries.ApplyOrder):
            # These need only the owner's key, so the task never reads the changing state.
            check = partial(verify_command_signatures, self._run, state, command)
            self._window.submit_task(_run_entry_check, state.log_index, check)
        for signed, signer_index in iterate_signed_statements(command):
            self.counts["participant_signatures"] += 1
            item = state.log_index, signed, get_public_key(state, signer_index)
            if isinstance(command, entries.Accept):
                self._signatures.headers.append(item)
            elif isinstance(command, entries.RecordPasses):
                self._signatures.passes.append(item)
            else:
                verify_logged_signature(state.run_id, *item)
        if len(self._signatures.headers) + len(self._signatures.passes) >= SIGNATURES_PER_TASK:
            self.submit_signatures()

    def _check_final_round(
        self, state: LedgerState, final_round: FinalRound, contributions: Sequence[Contribution]
    ) -> None:
        commit, headers = final_round.commit, [item.header for item in contributions]
        audited_headers = list(map(self._attach_passes, contributions)) if self._reexecute else []
        self.recomputation.submit_round(commit, headers, audited_headers)
        self.counts["stored_updates"] += len(headers)
        self.counts["reexecuted_contributions"] += len(audited_headers)

        for header in self._disputed_headers.intersection(headers):
            contribution = final_round.contributions[headers.index(header)]
            self._final_slots[header] = build_final_slot(state, self._parent_commit, contribution)
        self._parent_commit = commit
        if commit.round_number <= self._certified.round_number:
            add_unaudited_counts(self._unaudited_counts, final_round)
        if commit.round_number == self._certified.round_number:
            self._certified_round = final_round, build_contribution_tree(state.run_id, headers).root

    def _attach_passes(self, contribution: Contribution) -> AuditedHeader:
        by_auditor = self._knowledge_digests.pop(contribution.contribution_id, {})
        standing = {index: by_auditor[index] for index in contribution.auditor_indexes}
        return AuditedHeader(contribution.header, standing)
