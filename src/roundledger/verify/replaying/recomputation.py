"""The tensor work of a replay: deriving checkpoints from stored updates and re-executing slots.

Summing a round needs no earlier round, so many are summed at once. Only the optimizer step
waits for the stripe's previous state.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from roundledger.protocol.amendments import Amendments, list_added_specs
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.schedule import Schedule
from roundledger.storage.dataset_shards import ShardedDataset
from roundledger.training.aggregation import StripeState, advance_stripe, serialize_weights
from roundledger.training.codecs import create_codec
from roundledger.training.layout import get_update_bytes
from roundledger.training.program import create_initial_stripe
from roundledger.training.weights import Weights
from roundledger.verify.exporting.export_directory import ExportDirectory
from roundledger.verify.replaying.bases import (
    INITIAL_COMMIT_INDEX,
    RetainedCommit,
    RoundBases,
    find_parent_index,
)
from roundledger.verify.replaying.job_runner import JobRunner
from roundledger.verify.replaying.jobs import (
    AuditedHeader,
    Mismatch,
    ReexecutionJob,
    SlotJob,
    SumJob,
    SumResult,
    UpdateDigestJob,
)
from roundledger.verify.replaying.ledger_scan import BasePath
from roundledger.verify.task_window import TaskWindow

REEXECUTIONS_PER_TASK = 20


@dataclass(frozen=True)
class _DerivedStripe:
    state: StripeState
    # The next two describe the round that produced `state`, if there is one.
    result: StripeResult | None = None
    payload_digests: Sequence[Digest] = ()


_Checkpoint = Sequence[Future[_DerivedStripe]]


@dataclass(frozen=True)
class _UpdateFiles:
    # By stripe index.
    paths: Sequence[Path]
    update_count: int
    # The files are complete once these tasks are.
    writers: Sequence[Future[None]]


def _delete_files(paths: Sequence[Path], readers: Sequence[Future[Any]]) -> None:
    wait(readers)
    for path in paths:
        path.unlink()


def _wait_for_weights(checkpoint: _Checkpoint) -> Weights:
    states = [stripe.result().state for stripe in checkpoint]
    digests = tuple(state.weights_digest for state in states)
    return Weights(digests, tuple(state.weights for state in states))


class Recomputation:
    """Each method submits tasks that start from the latest checkpoint submitted before it."""

    def __init__(self, runner: JobRunner, window: TaskWindow, scratch_path: Path) -> None:
        directory, program = runner.context.directory, runner.context.program
        # Complete once `window` has closed.
        self.mismatches: list[Mismatch] = []
        # Those of the round that is submitted next.
        self.amended_schedules: Sequence[Schedule] = ()
        # An amendment changes only later rounds, so earlier tasks may see it too.
        self.exclusions = Amendments(training=directory.run.manifest.initial_training)
        self._directory = directory
        self._program = program
        self._window = window
        self._runner = runner
        self._executions: list[Future[None]] = []
        if isinstance(dataset := runner.context.dataset, ShardedDataset):
            self._verify_shards(dataset)
        # Holds the updates of pruned rounds between their re-execution and their sum.
        self._scratch = ExportDirectory(scratch_path, directory.run)
        self._checkpoint: _Checkpoint = [
            window.submit_task(self._load_initial_stripe, stripe_index)
            for stripe_index in range(program.recipe.stripe_count)
        ]
        # By log index: `_checkpoint`, and those of its round's retained commits.
        self._checkpoints = {INITIAL_COMMIT_INDEX: self._checkpoint}

    def set_amendments(self, amendments: Amendments) -> None:
        known_count = len(list_added_specs(self.exclusions.training))
        self.exclusions, specs = amendments, list_added_specs(amendments.training)
        for dataset in self._directory.stored_dataset.open_added(specs)[known_count:]:
            self._verify_shards(dataset)

    def _verify_shards(self, dataset: ShardedDataset) -> None:
        for shard_index in range(dataset.layout.shard_count):
            self._window.submit_task(dataset.verify_shard, shard_index)

    @property
    def latest_stripes(self) -> Callable[[], list[StripeState]]:
        """Waits for the checkpoint of the round that was submitted last."""
        checkpoint = self._checkpoint
        return lambda: [stripe.result().state for stripe in checkpoint]

    def submit_round(
        self,
        commit: CommittedRound,
        update_digests: dict[ParticipantIndex, Digest],
        bases: RoundBases,
        reexecuted: Sequence[AuditedHeader],
        is_pruned: bool,
        has_sums: bool,
    ) -> None:
        """Derive the round's checkpoints, and execute the slots of `reexecuted` on its base.

        `has_sums`: the export has the sums of this pruned round, so `reexecuted` may omit slots.
        """
        submit_task, previous = self._window.submit_task, self._checkpoints
        source = self._scratch if is_pruned else self._directory
        stripe_indexes = range(len(self._checkpoint))
        paths = [source.get_updates_path(commit.round_number, index) for index in stripe_indexes]
        output_paths = paths if is_pruned else []
        base = previous[bases.base_commit_index] if bases.base_commit_index else self._checkpoint
        executions = self._submit_executions(reexecuted, base, output_paths)
        files = _UpdateFiles(paths, commit.contribution_count, executions if is_pruned else [])

        def submit_commit(item: RetainedCommit, parent: _Checkpoint) -> _Checkpoint:
            derive: Callable[..., _DerivedStripe] = partial(self._derive_stripe, files)
            if has_sums:
                derive = partial(self._derive_from_sum, commit)
            checkpoint = self._checkpoints[item.commit.commit_index] = [
                submit_task(derive, item, index, stripe, self.amended_schedules)
                for index, stripe in enumerate(parent)
            ]
            if not has_sums:
                submit_task(self._verify_round, item.commit, update_digests, checkpoint)
            return checkpoint

        self._checkpoints = {}
        readers: list[Future[Any]] = []
        self._checkpoint = submit_commit(RetainedCommit(commit, [], []), self._checkpoint)
        if has_sums:
            readers.append(submit_task(self._verify_sums, files, commit, len(reexecuted)))
        for item in bases.retained:
            parent_index = find_parent_index(item.commit, list(previous))
            submit_commit(item, previous[parent_index or INITIAL_COMMIT_INDEX])
        if is_pruned:
            readers += chain.from_iterable(self._checkpoints.values())
            submit_task(_delete_files, paths, readers)

    def _submit_executions(
        self, headers: Sequence[AuditedHeader], base: _Checkpoint, output_paths: Sequence[Path]
    ) -> list[Future[None]]:
        for path in output_paths:
            path.parent.mkdir(exist_ok=True)
            path.touch()
        return [
            self._submit_execution(
                partial(self._reexecute_headers, headers, start, base, output_paths)
            )
            for start in range(0, len(headers), REEXECUTIONS_PER_TASK)
        ]

    def submit_verdict(self, log_index: int, verdict: Verdict, path: BasePath) -> None:
        task = partial(self._verify_verdict, log_index, verdict, path, self._checkpoint)
        self._submit_execution(task)

    def _submit_execution(self, task: Callable[[], None]) -> Future[None]:
        """Block at the limit, because a waiting execution would hold a checkpoint of its own."""
        pool = self._runner.execution_pool
        future = self._window.submit_task(lambda: pool.submit(task).result())
        self._executions = [item for item in (*self._executions, future) if not item.done()]
        if len(self._executions) >= self._runner.max_execution_count:
            wait(self._executions, return_when=FIRST_COMPLETED)
        return future

    def _load_initial_stripe(self, stripe_index: int) -> _DerivedStripe:
        manifest = self._directory.run.manifest
        if manifest.has_stored_weights:
            weights = self._directory.read_initial_weights(stripe_index)
        else:
            weights = create_initial_stripe(self._program, stripe_index)
        if manifest.initial_step_count:
            optimizer = self._directory.read_initial_optimizer(stripe_index)
            state = StripeState.from_buffers(serialize_weights(weights), optimizer)
        else:
            state = StripeState.from_weights(manifest.recipe, weights)
        expected = manifest.initial_checkpoint
        if (
            state.weights_digest != expected.stripe_weights[stripe_index]
            or state.optimizer_digest != expected.stripe_optimizers[stripe_index]
        ):
            raise VerificationError(f"initial stripe {stripe_index} does not match the manifest")
        return _DerivedStripe(state)

    def _derive_stripe(
        self,
        files: _UpdateFiles,
        item: RetainedCommit,
        stripe_index: int,
        previous: Future[_DerivedStripe],
        schedules: Sequence[Schedule],
    ) -> _DerivedStripe:
        recipe, path = self._program.recipe, files.paths[stripe_index]
        for writer in files.writers:
            writer.result()
        job = SumJob(bytes(path), stripe_index, files.update_count)
        summed = self._runner.run_job(job, SumResult)
        stripe_sum, digests = summed.build_sum(recipe, stripe_index), summed.payload_digests
        del summed
        size = get_update_bytes(recipe, stripe_index)
        for offset in item.excluded_offsets:
            with path.open("rb") as file:
                file.seek(offset * size)
                stripe_sum.subtract_payloads([file.read(size)])
        for header in item.struck_headers:
            payloads = self._directory.read_struck_update(header.update_digest)
            stripe_sum.add_payloads([payloads[stripe_index]])
        recipe = recipe.append_schedules(schedules)
        state, _, result = advance_stripe(recipe, previous.result().state, stripe_sum)
        return _DerivedStripe(state, result, digests)

    def _derive_from_sum(
        self,
        commit: CommittedRound,
        item: RetainedCommit,
        stripe_index: int,
        previous: Future[_DerivedStripe],
        schedules: Sequence[Schedule],
    ) -> _DerivedStripe:
        """`item` summed every update of the final `commit`, and perhaps struck ones."""
        stripe_sum = self._directory.read_sum(commit, stripe_index)
        for header in item.struck_headers:
            payloads = self._directory.read_struck_update(header.update_digest)
            stripe_sum.add_payloads([payloads[stripe_index]])
        recipe = self._program.recipe.append_schedules(schedules)
        state, _, result = advance_stripe(recipe, previous.result().state, stripe_sum)
        if result != item.commit.results[stripe_index]:
            raise VerificationError(
                f"{self._directory.get_sum_path(commit.round_number, stripe_index)}: the sum does "
                f"not give the checkpoint that round {commit.round_number} committed"
            )
        return _DerivedStripe(state, result)

    def _verify_sums(
        self, files: _UpdateFiles, commit: CommittedRound, executed_count: int
    ) -> None:
        """If re-execution restored every signed update of the round, they must give its sums."""
        for writer in files.writers:
            writer.result()
        if executed_count < files.update_count or any(
            item.round_number == commit.round_number for item in self.mismatches
        ):
            return
        for index, path in enumerate(files.paths):
            summed = self._runner.run_job(SumJob(bytes(path), index, files.update_count), SumResult)
            digest = summed.build_sum(self._program.recipe, index).compute_digest()
            if digest != commit.results[index].aggregate:
                raise VerificationError(
                    f"the signed updates do not give the sum that round {commit.round_number} "
                    f"committed for stripe {index}"
                )

    def _verify_round(
        self,
        commit: CommittedRound,
        update_digests: dict[ParticipantIndex, Digest],
        checkpoint: _Checkpoint,
    ) -> None:
        stripes = [stripe.result() for stripe in checkpoint]
        job = UpdateDigestJob([stripe.payload_digests for stripe in stripes])
        stored = zip(update_digests, self._runner.run_job(job, list[bytes]), strict=True)
        wrong_hosts = [index for index, digest in stored if digest != update_digests[index]]
        wrong_stripes = [
            index for index, stripe in enumerate(stripes) if stripe.result != commit.results[index]
        ]
        if not (wrong_hosts or wrong_stripes):
            return
        paths = ", ".join(
            str(self._directory.get_updates_path(commit.round_number, index))
            for index in wrong_stripes or range(len(stripes))
        )
        if wrong_hosts:
            raise VerificationError(
                f"{paths}: the update of host {wrong_hosts[0]} in round {commit.round_number} "
                "does not match its signed header"
            )
        raise VerificationError(
            f"{paths}: the signed updates do not give the checkpoint that round "
            f"{commit.round_number} committed"
        )

    def _reexecute_headers(
        self, headers: Sequence[AuditedHeader], start: int, base: _Checkpoint, paths: Sequence[Path]
    ) -> None:
        batch = headers[start : start + REEXECUTIONS_PER_TASK]
        weights = _wait_for_weights(base)
        stripes = tuple(map(serialize_weights, weights.get_stripes()))
        job = ReexecutionJob(
            list(batch),
            weights.stripe_digests,
            stripes,
            list(map(bytes, paths)),
            start,
            self.exclusions,
        )
        mismatches = self._runner.run_job(job, list[Mismatch])
        for offset, item in enumerate(batch, start):
            found = [each for each in mismatches if each.host_index == item.header.slot.host_index]
            single_job = replace(job, items=[item], first_offset=offset)
            runners = self._runner.iterate_seeded_runners()
            if found and all(runner.run_job(single_job, list[Mismatch]) for runner in runners):
                self.mismatches.extend(found)

    def _verify_verdict(
        self, log_index: int, verdict: Verdict, path: BasePath, checkpoint: _Checkpoint
    ) -> None:
        slot = verdict.header.body.slot
        weights = self._derive_base(path, checkpoint)
        stripes = weights.get_stripes() if self._program.reads_weights else ()
        serialized = tuple(map(serialize_weights, stripes))
        amendments = self.exclusions.select_header(verdict.header)
        job = SlotJob(slot, weights.stripe_digests, serialized, amendments)
        runners = self._runner.iterate_seeded_runners()
        if job.run(self._runner.context) != verdict.reexecution and all(
            runner.run_job(job, SlotResult) != verdict.reexecution for runner in runners
        ):
            raise VerificationError(
                f"ledger entry {log_index}: the referee's re-execution for host {slot.host_index} "
                f"in round {slot.round_number} is wrong"
            )

    def _derive_base(self, path: BasePath, checkpoint: _Checkpoint) -> Weights:
        if not self._program.reads_weights:
            return Weights(path.stripe_weights)
        codec = create_codec(self._program.recipe.delta_codec)
        stripes = [values.copy() for values in _wait_for_weights(checkpoint).get_stripes()]
        for step in path.steps:
            for stripe_index, digest in enumerate(step.stripe_deltas):
                delta = self._directory.read_delta(stripe_index, digest)
                codec.accumulate([delta], stripes[stripe_index], step.sign)
        return Weights.from_stripes(stripes)
