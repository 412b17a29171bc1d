"""The tensor work of a replay: deriving checkpoints from stored updates and re-executing slots.

Summing a round needs no earlier round, so many are summed at once. Only the optimizer step
waits for the stripe's previous state.
"""

from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass

from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.history import CommittedRound
from roundledger.training.aggregation import StripeState, advance_stripe, serialize_weights
from roundledger.training.codecs import create_codec
from roundledger.training.execution import execute_contribution
from roundledger.training.program import create_initial_stripe
from roundledger.training.weights import Weights
from roundledger.verify.job_runner import JobRunner
from roundledger.verify.jobs import (
    AuditedHeader,
    Mismatch,
    ReexecutionJob,
    SumJob,
    SumResult,
    UpdateDigestJob,
)
from roundledger.verify.ledger_scan import BasePath
from roundledger.verify.task_window import TaskWindow

REEXECUTIONS_PER_TASK = 20


@dataclass(frozen=True)
class _DerivedStripe:
    state: StripeState
    # The next two describe the round that produced `state`, if there is one.
    result: StripeResult | None = None
    payload_digests: Sequence[Digest] = ()


_Checkpoint = Sequence[Future[_DerivedStripe]]


def _wait_for_weights(checkpoint: _Checkpoint) -> Weights:
    states = [stripe.result().state for stripe in checkpoint]
    digests = tuple(state.weights_digest for state in states)
    return Weights(digests, tuple(state.weights for state in states))


class Recomputation:
    """Each method submits tasks that start from the latest checkpoint submitted before it."""

    def __init__(self, runner: JobRunner, window: TaskWindow) -> None:
        directory, program = runner.context.directory, runner.context.program
        # Complete once `window` has closed.
        self.mismatches: list[Mismatch] = []
        self._directory = directory
        self._run_id = directory.run.run_id
        self._program = program
        self._window = window
        self._runner = runner
        self._dataset = runner.context.dataset
        self._checkpoint: _Checkpoint = [
            window.submit_task(self._load_initial_stripe, stripe_index)
            for stripe_index in range(program.recipe.stripe_count)
        ]

    def submit_round(
        self,
        commit: CommittedRound,
        update_digests: dict[int, Digest],
        reexecuted: Sequence[AuditedHeader],
    ) -> None:
        """Derive the round's checkpoint, and execute the slots of `reexecuted` on its base."""
        base = self._checkpoint
        self._checkpoint = [
            self._window.submit_task(self._derive_stripe, commit, stripe_index, previous)
            for stripe_index, previous in enumerate(base)
        ]
        for start in range(0, len(reexecuted), REEXECUTIONS_PER_TASK):
            batch = reexecuted[start : start + REEXECUTIONS_PER_TASK]
            self._window.submit_task(self._reexecute_headers, batch, base)
        self._window.submit_task(self._verify_round, commit, update_digests, self._checkpoint)

    def submit_verdict(self, log_index: int, verdict: Verdict, path: BasePath) -> None:
        self._window.submit_task(self._verify_verdict, log_index, verdict, path, self._checkpoint)

    def _load_initial_stripe(self, stripe_index: int) -> _DerivedStripe:
        manifest = self._directory.run.manifest
        if manifest.parent:
            weights = self._directory.read_initial_weights(stripe_index)
        else:
            weights = create_initial_stripe(self._program, stripe_index)
        state = StripeState.from_weights(manifest.recipe, weights)
        expected = manifest.initial_checkpoint
        if (
            state.weights_digest != expected.stripe_weights[stripe_index]
            or state.optimizer_digest != expected.stripe_optimizers[stripe_index]
        ):
            raise VerificationError(f"initial stripe {stripe_index} does not match the manifest")
        return _DerivedStripe(state)

    def _derive_stripe(
        self, commit: CommittedRound, stripe_index: int, previous: Future[_DerivedStripe]
    ) -> _DerivedStripe:
        recipe = self._program.recipe
        job = SumJob(commit.round_number, stripe_index, commit.contribution_count)
        summed = self._runner.run_job(job, SumResult)
        stripe_sum, digests = summed.build_sum(recipe, stripe_index), summed.payload_digests
        del summed
        state, _, result = advance_stripe(recipe, previous.result().state, stripe_sum)
        return _DerivedStripe(state, result, digests)

    def _verify_round(
        self, commit: CommittedRound, update_digests: dict[int, Digest], checkpoint: _Checkpoint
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

    def _reexecute_headers(self, batch: Sequence[AuditedHeader], base: _Checkpoint) -> None:
        weights = _wait_for_weights(base)
        stripes = tuple(map(serialize_weights, weights.get_stripes()))
        job = ReexecutionJob(list(batch), weights.stripe_digests, stripes)
        self.mismatches.extend(self._runner.run_job(job, list[Mismatch]))

    def _verify_verdict(
        self, log_index: int, verdict: Verdict, path: BasePath, checkpoint: _Checkpoint
    ) -> None:
        slot = verdict.header.body.slot
        weights = self._derive_base(path, checkpoint)
        execution = execute_contribution(self._program, slot, weights, self._dataset)
        if execution.compute_result(self._run_id, slot) != verdict.reexecution:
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
