"""Offline replay: derives every final checkpoint from an export and checks every claim in it."""

import os
import zlib
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from roundledger.client.lineage import Lineage
from roundledger.dispute.proofs import verify_fraud_proof
from roundledger.ledger.audits.pardons import select_pardons
from roundledger.ledger.certification import (
    build_final_slot,
    build_finalization,
    list_voided_contributions,
    list_voiding_convictions,
    list_withdrawals,
)
from roundledger.ledger.related_runs.ancestors import list_ancestor_statuses
from roundledger.ledger.state import LedgerState, create_state, decode_state
from roundledger.protocol import entries
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.contributions import Header, Slot, build_contribution_tree
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import decode
from roundledger.protocol.errors import ConfigurationError, ForkError, VerificationError
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.history import (
    Advisory,
    ChainLink,
    CommittedRound,
    Conviction,
    FinalContribution,
    FinalRound,
    PardonedConviction,
)
from roundledger.protocol.identifiers import (
    ContributionId,
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.orders import Withdraw
from roundledger.protocol.signatures import PublicKey, parse_public_key
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS
from roundledger.training.aggregation import StripeState
from roundledger.training.exclusions import reads_chunks
from roundledger.verify import spans
from roundledger.verify.ancestry import Ancestry
from roundledger.verify.bases import TaintCheck
from roundledger.verify.checkpoint_files import LoadedCheckpoint, load_checkpoint
from roundledger.verify.export_convictions import verify_convictions
from roundledger.verify.export_directory import ExportDirectory, open_export
from roundledger.verify.export_index import read_snapshot_index
from roundledger.verify.job_runner import JobRunner, choose_process_count
from roundledger.verify.jobs import AuditedHeader, JobContext, Mismatch
from roundledger.verify.ledger_scan import check_uncertified_entries, find_base_path
from roundledger.verify.programs import load_verified_program
from roundledger.verify.recomputation import Recomputation
from roundledger.verify.reporting import ProgressCallback, ignore_progress, label_errors
from roundledger.verify.task_window import TaskWindow

# A false snapshot can take 15 times its size in memory. Above this size, and twice that of the
# largest true one, a snapshot is decoded only after the span before it has produced the same bytes.
MAX_UNCONFIRMED_SNAPSHOT_BYTES = 4 * 1024 * 1024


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
    # The round of the export's certificate. The next two fields describe its checkpoint.
    final_rounds: int
    final_checkpoint_digest: Digest
    # The final contributions without a standing pass.
    unaudited_count: int
    # The round of the caller's `checkpoint`.
    checkpoint_round: int | None
    epoch: int
    convictions: tuple[Conviction, ...]
    pardons: tuple[PardonedConviction, ...]
    # The convictions that the start of a probation has ended.
    probations: tuple[PardonedConviction, ...]
    advisories: tuple[Advisory, ...]
    withdrawals: tuple[Withdraw, ...]
    # How many of each kind of object the replay checked.
    checked_counts: dict[str, int]
    # The slots that it could not re-execute, because the owner has removed data that they read.
    skipped_slots: tuple[Slot, ...]
    # The draws for those rounds whose secret the ledger does not reveal: they used a beacon chain
    # that the owner then replaced, or followed a challenge after the last reveal.
    unchecked_draw_count: int
    # Some draws follow a beacon chain to which a leader committed, and not the owner. Only the
    # owner's secret seed could show that the leader derived that chain instead of choosing it.
    has_renewed_beacon: bool
    ancestry: Ancestry
    # The fakes in pruned rounds, which replay re-executes unless it has `from_sums`.
    fakes: tuple[Mismatch, ...]
    # The slots of the verdicts that it could not repeat, because their abandoned base is lost.
    unchecked_verdict_slots: tuple[Slot, ...]
    # With `from_sums`: the pruned rounds whose sums were not compared with their signed updates.
    unchecked_sum_count: int = 0


def replay_export(
    root: Path | str,
    owner_key: PublicKey | str | None = None,
    *,
    reexecute: bool = False,
    from_sums: bool = False,
    checkpoint: Path | str | None = None,
    thread_count: int = 1,
    report_progress: ProgressCallback = ignore_progress,
) -> ReplayReport:
    """Raise an error that names any missing file or mismatch. Progress counts rounds.

    Without `owner_key`, the caller must compare the report's key with one that it trusts.
    `checkpoint` is one from `fetch`, which must be that of its round in the export.
    With `from_sums`, a pruned round's committed sum is used without re-executing its updates.
    """
    if reexecute and from_sums:
        raise ConfigurationError("--reexecute and --from-sums exclude each other")
    arguments = reexecute, from_sums, checkpoint, thread_count, report_progress
    return _run_replay(Path(root), owner_key, *arguments)[0]


def derive_certified_stripes(root: Path, owner_key: PublicKey) -> list[StripeState]:
    """Replay an export, and return the weights and the optimizer state of its certified round."""
    thread_count = os.cpu_count() or 1
    return _run_replay(root, owner_key, False, True, None, thread_count, ignore_progress)[1]


def _run_replay(
    root: Path,
    owner_key: PublicKey | str | None,
    reexecute: bool,
    from_sums: bool,
    checkpoint: Path | str | None,
    thread_count: int,
    report_progress: ProgressCallback,
) -> tuple[ReplayReport, list[StripeState]]:
    if thread_count < 1:
        raise ConfigurationError(f"{thread_count=} must be at least 1")
    owner_key = None if owner_key is None else parse_public_key(owner_key)
    directory = open_export(root, owner_key)
    certified = directory.read_certificate().finalization
    fetched = None if checkpoint is None else _load_fetched(directory, checkpoint, certified)
    process_count = choose_process_count(
        directory.run.manifest.recipe, certified.lineage_contribution_count, reexecute, thread_count
    )
    as_of = certified.as_of
    # An interrupted export can leave snapshots beyond its certificate.
    snapshots = [
        item for item in read_snapshot_index(directory) if item.log_index < as_of.log_index
    ]
    jobs = (spans.SpanJob(*ends, as_of, reexecute) for ends in pairwise([None, *snapshots, None]))
    with (
        _verify_chain_on_error(directory, as_of),
        TemporaryDirectory(prefix="roundledger-replay-") as scratch_name,
        JobRunner(JobContext(directory), process_count, reexecute) as runner,
        # The further threads keep the workers busy while tasks wait for each other.
        TaskWindow(thread_count + process_count) as window,
    ):
        replay = _Replay(runner, certified, window, reexecute, from_sums, Path(scratch_name))
        for job, future in _submit_spans(runner, window, jobs, thread_count):
            result = future.result()
            replay.check_span(job, result)
            report_progress(replay.final_round_count, certified.round_number)
    state = decode_state(result.last_state)
    with label_errors(directory.certificate_path):
        finalization = replay.verify_finalization(state)
    verify_convictions(directory, state)
    if runner.context.dataset.removed not in (NO_REMOVED_CHUNKS, state.removed_chunks):
        raise VerificationError(
            f"{directory.stored_dataset.removed_path} does not match the ledger's removals; "
            "repeat `roundledger export`"
        )
    if fetched and fetched.checkpoint != state.build_checkpoint(
        replay.get_final_commit(fetched.round_number)
    ):
        raise ForkError(
            f"{checkpoint} and {root} certify two checkpoints of round {fetched.round_number}"
        )
    if replay.recomputation.mismatches:
        load_verified_program(state.manifest)
        if reexecute:
            raise ReexecutionMismatchError(replay.recomputation.mismatches)
    advisories, withdrawals = list(state.advisories), list(list_withdrawals(state))
    ancestry = directory.read_ancestry().add_logged(list_ancestor_statuses(state))
    if fetched:
        # It can be newer than the export.
        advisories += fetched.get_certificate().finalization.advisories
        withdrawals += fetched.get_certificate().finalization.withdrawals
        ancestry = ancestry.select_newer(fetched.ancestry)
        ancestry = ancestry.add_logged(fetched.get_certificate().finalization.ancestors)
    report = ReplayReport(
        run_id=state.run_id,
        owner_key=state.manifest.owner_key,
        final_rounds=finalization.round_number,
        final_checkpoint_digest=finalization.checkpoint.compute_digest(),
        unaudited_count=finalization.unaudited_count,
        checkpoint_round=fetched.round_number if fetched else None,
        epoch=state.epoch,
        convictions=tuple(state.convictions.values()),
        pardons=select_pardons(state, by_probation=False),
        probations=select_pardons(state, by_probation=True),
        advisories=tuple(dict.fromkeys(advisories)),
        withdrawals=tuple(dict.fromkeys(withdrawals)),
        checked_counts={"entries": state.log_index, **replay.counts},
        skipped_slots=tuple(
            sorted(replay.skipped_slots, key=lambda slot: (slot.round_number, slot.host_index))
        ),
        unchecked_draw_count=sum(
            count
            for number, count in replay.unchecked_draw_counts.items()
            if number <= finalization.round_number
        ),
        has_renewed_beacon=state.audits.renewal_index > 0,
        ancestry=ancestry,
        fakes=tuple(sorted(replay.recomputation.mismatches)),
        unchecked_verdict_slots=tuple(replay.unchecked_verdict_slots),
        unchecked_sum_count=replay.unchecked_sum_count,
    )
    check_uncertified_entries(directory, state)
    return report, replay.get_certified_stripes()


def _load_fetched(
    directory: ExportDirectory, path: Path | str, certified: Finalization
) -> LoadedCheckpoint:
    loaded = load_checkpoint(path, directory.run.manifest.owner_key)
    if loaded.run.run_id != directory.run.run_id:
        raise VerificationError(f"{path} is a checkpoint of another run, {loaded.run.run_id.hex()}")
    if loaded.round_number > certified.round_number:
        raise VerificationError(
            f"{path} is of round {loaded.round_number}, but the export ends with round "
            f"{certified.round_number}; repeat `roundledger export`"
        )
    return loaded


@contextmanager
def _verify_chain_on_error(directory: ExportDirectory, as_of: ChainLink) -> Iterator[None]:
    """Only the last span authenticates the ledger, and an edited one must not accuse the run.

    Neither must another release of its program.
    """
    try:
        yield
    except Exception:
        deque(directory.iterate_entries(as_of), maxlen=0)
        load_verified_program(directory.run.manifest)
        raise


def _submit_spans(
    runner: JobRunner, window: TaskWindow, jobs: Iterable[spans.SpanJob], lookahead_count: int
) -> Iterator[tuple[spans.SpanJob, Future[spans.SpanResult]]]:
    """Yield `jobs` in order, each when the next `lookahead_count` are submitted too."""
    submitted: deque[tuple[spans.SpanJob, Future[spans.SpanResult]]] = deque()
    max_bytes = MAX_UNCONFIRMED_SNAPSHOT_BYTES
    for job in jobs:
        path = job.start.get_path(runner.context.directory) if job.start else None
        if path and path.exists() and (byte_count := path.stat().st_size) > max_bytes:
            while submitted:
                yield submitted.popleft()
            max_bytes = 2 * byte_count
        submitted.append((job, window.submit_task(runner.run_job, job, spans.SpanResult)))
        if len(submitted) > lookahead_count:
            yield submitted.popleft()
    yield from submitted


def _run_entry_check(log_index: int, check: Callable[[], object]) -> None:
    with label_errors(f"ledger entry {log_index}"):
        check()


class _Replay:
    """Checks what the transition takes on trust."""

    def __init__(
        self,
        runner: JobRunner,
        certified: Finalization,
        window: TaskWindow,
        reexecute: bool,
        from_sums: bool,
        scratch_path: Path,
    ) -> None:
        self._run = runner.context.directory.run
        self._program = runner.context.program
        self._runner = runner
        self.recomputation = Recomputation(runner, window, scratch_path)
        self.counts = Counter(
            participant_signatures=0,
            stored_updates=0,
            pruned_updates=0,
            reexecuted_contributions=0,
            referee_reexecutions=0,
            struck_contributions=0,
            retained_commits=0,
            fraud_proofs=0,
            equivocation_proofs=0,
        )
        self.skipped_slots: set[Slot] = set()
        self.unchecked_verdict_slots: list[Slot] = []
        self.unchecked_draw_counts: Counter[int] = Counter()
        self._certified = certified
        self._window = window
        self._reexecute = reexecute
        self._from_sums = from_sums
        self.unchecked_sum_count = 0
        self._lineage = Lineage()
        self._taint_check = TaintCheck(self._run.manifest)
        # By contribution id, then by auditor index.
        self._knowledge_digests: dict[int, dict[ParticipantIndex, list[Digest]]] = {}
        # By round number: the commit of each final round, and the span that finalized it.
        self._final_commits: dict[int, CommittedRound] = {}
        self._finalizing_spans: dict[int, spans.SpanJob] = {}
        self._compressed_contributions: dict[RoundNumber, bytes] = {}
        self._unaudited_counts: Counter[ParticipantIndex] = Counter()
        # The certified round and its contribution root.
        self._certified_round: tuple[FinalRound, Digest] | None = None
        self.get_certified_stripes: Callable[[], list[StripeState]] = list

    @property
    def final_round_count(self) -> int:
        return len(self._final_commits)

    def get_final_commit(self, round_number: int) -> CommittedRound:
        return self._final_commits[round_number]

    def check_span(self, job: spans.SpanJob, result: spans.SpanResult) -> None:
        self.counts["participant_signatures"] += result.signature_count
        self.counts["audit_draws"] += result.draw_count
        self.unchecked_draw_counts.update(result.unchecked_draw_counts)
        for event in result.events:
            match event:
                case spans.RoundCommitted(commit):
                    self._lineage.add_commit(commit)
                case spans.RoundFinalized(commit):
                    self._finalizing_spans[commit.round_number] = job
                    self._check_final_round(event)
                case spans.PassesLogged(passes):
                    for item in passes:
                        by_auditor = self._knowledge_digests.setdefault(item.contribution_id, {})
                        by_auditor.setdefault(item.auditor_index, []).append(item.knowledge_digest)
                case spans.VerdictLogged(log_index, verdict, party_keys):
                    self._check_verdict(log_index, verdict, party_keys)
                case spans.DataExcluded(exclusions):
                    self.recomputation.exclusions = exclusions
                case spans.EquivocationLogged():
                    self.counts["equivocation_proofs"] += 1
                case spans.FinalSlotClaimed(log_index, header, final_slot):
                    if final_slot != self._find_final_slot(header):
                        raise VerificationError(
                            f"ledger entry {log_index}: final_slot does not describe a "
                            "contribution of a final round"
                        )
        for signature_job in result.signature_jobs:
            self._window.submit_task(self._runner.run_job, signature_job, type(None))

    def verify_finalization(self, state: LedgerState) -> Finalization:
        if self._certified_round is None:
            raise VerificationError(f"the ledger has no final round {self._certified.round_number}")
        derive = partial(build_finalization, state, *self._certified_round, self._unaudited_counts)
        derived = derive(self._group_voided(state))
        if not state.rules.is_revisable and derived != self._certified:
            # Release 0.1.0 counted every pass for good, and 0.2.0 knew only a key's first offence.
            released = replace(state, audits=replace(state.audits, disproved_passes={}))
            if self._certified in (derive({}), derive(self._group_voided(released))):
                return derived
        wrong_fields = [
            name
            for name in derived.__struct_fields__
            if getattr(derived, name) != getattr(self._certified, name)
        ]
        if wrong_fields:
            raise VerificationError(f"the ledger contradicts the fields {', '.join(wrong_fields)}")
        return derived

    def _group_voided(self, state: LedgerState) -> dict[RoundNumber, list[FinalContribution]]:
        return {
            number: list_voided_contributions(
                state, number, decode(zlib.decompress(data), list[FinalContribution])
            )
            for number, data in self._compressed_contributions.items()
            if list_voiding_convictions(state)
        }

    def _check_verdict(self, log_index: int, verdict: Verdict, party_keys: list[PublicKey]) -> None:
        for proof, key in zip(verdict.fraud_proofs, party_keys, strict=True):
            training = self.recomputation.exclusions.training
            check = partial(
                verify_fraud_proof, self._run.run_id, self._program, proof, key, training
            )
            self._window.submit_task(_run_entry_check, log_index, check)
            self.counts["fraud_proofs"] += 1
        if verdict.reexecution:
            commit, slot = self._final_commits.get(self.final_round_count), verdict.header.body.slot
            with label_errors(f"ledger entry {log_index}"):
                path = find_base_path(self._run.manifest, self._lineage, commit, slot)
            self._taint_check.add_verdict(verdict)
            directory = self._runner.context.directory
            digests = (digest for step in path.steps for digest in step.stripe_deltas)
            if any(directory.get_lost_delta_path(digest).exists() for digest in digests):
                self.unchecked_verdict_slots.append(slot)
            elif not self._skip_if_removed(slot):
                self.recomputation.submit_verdict(log_index, verdict, path)
                self.counts["referee_reexecutions"] += 1

    def _skip_if_removed(self, slot: Slot) -> bool:
        ranges = self._runner.context.dataset.removed.ranges
        if is_removed := reads_chunks(self._program, slot, self.recomputation.exclusions, ranges):
            self.skipped_slots.add(slot)
        return is_removed

    def _find_final_slot(self, header: Header) -> entries.FinalSlot | None:
        """Challenges after finality are rare, so a span is run again instead of kept in memory."""
        round_number = header.slot.round_number
        job = self._finalizing_spans.get(round_number)
        events = self._runner.run_job(job, spans.SpanResult).events if job else []
        for details in (
            item.decode_details() for item in events if isinstance(item, spans.RoundFinalized)
        ):
            if header in details.headers:
                contribution = details.final_round.contributions[details.headers.index(header)]
                base_commit = details.final_round.base_commit or self._final_commits.get(
                    round_number - 1
                )
                return build_final_slot(create_state(self._run), base_commit, contribution)
        return None

    def _check_final_round(self, event: spans.RoundFinalized) -> None:
        commit, audited_headers = event.commit, []
        self._taint_check.check_round(commit, event.bases)
        directory = self._runner.context.directory
        for item in (commit, *(retained.commit for retained in event.bases.retained)):
            for path in (directory.get_lost_delta_path(result.delta) for result in item.results):
                if path.exists():
                    raise VerificationError(f"{path} names a delta that is not abandoned")
        is_pruned = directory.get_pruned_path(commit.round_number).exists()
        # An abandoned commit has another sum, which only the updates give.
        has_sums = (
            is_pruned and directory.has_sums(commit.round_number) and not event.bases.retained
        )
        if has_sums and self._from_sums:
            self.unchecked_sum_count += 1
        elif self._reexecute or is_pruned:
            details = event.decode_details()
            columns = details.headers, details.contribution_ids, details.final_round.contributions
            audited_headers = [
                item
                for item in map(self._attach_passes, *columns)
                if (is_pruned and not has_sums) or not self._skip_if_removed(item.header.slot)
            ]
        self.recomputation.amended_schedules = event.amended_schedules
        self.recomputation.submit_round(
            commit, event.update_digests, event.bases, audited_headers, is_pruned, has_sums
        )
        self.counts["pruned_updates" if is_pruned else "stored_updates"] += len(
            event.update_digests
        )
        self.counts["struck_contributions"] += len(event.bases.struck)
        self.counts["retained_commits"] += len(event.bases.retained)
        self.counts["reexecuted_contributions"] += len(audited_headers)

        self._final_commits[commit.round_number] = commit
        if commit.round_number <= self._certified.round_number:
            self._compressed_contributions[commit.round_number] = event.compressed_contributions
            self._unaudited_counts.update(event.unaudited_counts)
        if commit.round_number == self._certified.round_number:
            details = event.decode_details()
            root = build_contribution_tree(self._run.run_id, details.headers).root
            self._certified_round = details.final_round, root
            self.get_certified_stripes = self.recomputation.latest_stripes

    def _attach_passes(
        self, header: Header, contribution_id: ContributionId, contribution: FinalContribution
    ) -> AuditedHeader:
        by_auditor = self._knowledge_digests.pop(contribution_id, {})
        auditor_indexes = contribution.auditor_indexes if self._reexecute else ()
        standing = {index: by_auditor[index] for index in auditor_indexes}
        return AuditedHeader(header, standing)
