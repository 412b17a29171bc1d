"""Offline replay: derives every final checkpoint from an export and checks every claim in it."""

import os
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

from roundledger.ledger.audits.pardons import select_pardons
from roundledger.ledger.certification import (
    list_withdrawals,
)
from roundledger.ledger.related_runs.ancestors import list_ancestor_statuses
from roundledger.ledger.state import decode_state
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, ForkError, VerificationError
from roundledger.protocol.history import (
    Advisory,
    ChainLink,
    Conviction,
    PardonedConviction,
)
from roundledger.protocol.orders import Withdraw
from roundledger.protocol.signatures import PublicKey, parse_public_key
from roundledger.protocol.takedowns import NO_REMOVED_CHUNKS
from roundledger.training.aggregation import StripeState
from roundledger.verify.checkpoints.checkpoint_files import LoadedCheckpoint, load_checkpoint
from roundledger.verify.evidence.ancestry import Ancestry
from roundledger.verify.exporting.export_convictions import verify_convictions
from roundledger.verify.exporting.export_directory import ExportDirectory, open_export
from roundledger.verify.exporting.export_index import read_snapshot_index
from roundledger.verify.programs import load_verified_program
from roundledger.verify.replaying import spans
from roundledger.verify.replaying.job_runner import JobRunner, choose_process_count
from roundledger.verify.replaying.jobs import JobContext, Mismatch
from roundledger.verify.replaying.ledger_scan import check_uncertified_entries
from roundledger.verify.replaying.span_checks import SpanChecker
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
    # The fakes in pruned rounds, which replay re-executes unless it has `from_sums`. With
    # `reexecute`, those of the rounds after `final_rounds`.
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


def derive_certified_stripes(
    root: Path, owner_key: PublicKey, round_number: int | None = None
) -> list[StripeState]:
    """Replay an export, and return the state of `round_number`, by default the certified round."""
    arguments = False, True, None, os.cpu_count() or 1, ignore_progress
    return _run_replay(root, owner_key, *arguments, round_number)[1]


def _run_replay(
    root: Path,
    owner_key: PublicKey | str | None,
    reexecute: bool,
    from_sums: bool,
    checkpoint: Path | str | None,
    thread_count: int,
    report_progress: ProgressCallback,
    returned_round: int | None = None,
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
        replay = SpanChecker(runner, certified, window, reexecute, from_sums, Path(scratch_name))
        replay.returned_round = returned_round or certified.round_number
        for job, future in _submit_spans(runner, window, jobs, thread_count):
            result = future.result()
            replay.check_span(job, result)
            report_progress(replay.final_round_count, certified.round_number)
        replay.verify_final_slots()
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
    if mismatches := replay.recomputation.mismatches:
        load_verified_program(state.manifest)
        if reexecute and min(mismatches).round_number <= finalization.round_number:
            raise ReexecutionMismatchError(mismatches)
    advisories, withdrawals = list(state.advisories), list(list_withdrawals(state))
    ancestry = directory.read_ancestry().add_logged(list_ancestor_statuses(state))
    if fetched:
        # It can be newer than the export.
        advisories += fetched.get_certificate().list_advisories()
        withdrawals += fetched.get_certificate().list_withdrawals()
        ancestry = ancestry.select_newer(fetched.ancestry)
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
