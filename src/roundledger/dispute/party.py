"""A party's side of the bisection game. An executor and a challenger play it alike."""

from dataclasses import dataclass, field

from roundledger.protocol.amendments import hash_training
from roundledger.protocol.api.disputes import (
    SUBTREE_DEPTH,
    Answer,
    ClaimsAnswer,
    ClaimsQuestion,
    CommitmentAnswer,
    CommitmentQuestion,
    LeafQuestion,
    Question,
    SubtreeAnswer,
    SubtreeQuestion,
    WitnessAnswer,
    WitnessQuestion,
)
from roundledger.protocol.audits import SlotResult
from roundledger.protocol.contributions import Slot, compute_trace_commitment
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.evidence import MAX_WITNESS_BYTES, TraceClaim
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.signatures import Signed, SigningKey
from roundledger.training.dataset import Dataset
from roundledger.training.execution import (
    Computation,
    Execution,
    iterate_contribution,
    run_to_completion,
)
from roundledger.training.program import Program
from roundledger.training.step_trace import StepTrace, StoreValue, keep_value
from roundledger.training.weights import Weights


class WithdrawalError(RoundledgerError):
    """The party has no trace that it can defend. The referee's re-execution decides."""


@dataclass
class Party:
    """Recomputes `slot` to answer questions, or with `step_digests` only up to the disputed step.

    One of its computations may be in progress at a time.
    """

    run_id: Digest
    party_index: ParticipantIndex
    signing_key: SigningKey
    program: Program
    slot: Slot
    weights: Weights
    dataset: Dataset
    # What the party signed in its header or challenge. None: a restart lost the challenge.
    signed_result: SlotResult | None = None
    store_value: StoreValue = keep_value
    # Of the execution that gave `signed_result`. They are ignored unless they open its commitment.
    step_digests: tuple[Digest, ...] | None = None
    _execution: Execution | None = field(default=None, init=False)
    _step_trace: StepTrace | None = field(default=None, init=False)

    def __post_init__(self) -> None:
        self.program = self.program.amend_training(self.dataset.training)

    def answer_question(self, question: Question) -> Answer:
        return run_to_completion(self.compute_answer(question))

    def discard_trace(self) -> None:
        """Free the values of the disputed step. The next question computes them again."""
        self._step_trace = None

    def find_ready_answer(self, question: Question) -> Answer | None:
        """Return the answer if it needs no computation, and so need not wait for the device."""
        match question:
            case CommitmentQuestion() if step_ends := self._find_step_ends():
                return CommitmentAnswer(step_ends[:-1])
            case ClaimsQuestion(step_index, operation_counts):
                if self._step_trace and self._step_trace.step_index == step_index:
                    return ClaimsAnswer(self._sign_claim(self._step_trace, operation_counts))
        return None

    def compute_answer(self, question: Question) -> Computation[Answer]:
        """Raise `VerificationError` if `question` names a state that the program does not have."""
        match question:
            case CommitmentQuestion():
                return CommitmentAnswer((yield from self.compute_step_ends())[:-1])
            case ClaimsQuestion(step_index, operation_counts):
                trace = yield from self._trace_step(step_index)
                return ClaimsAnswer(self._sign_claim(trace, operation_counts))
        trace, index = (yield from self._trace_step(question.step_index)), question.operation_index
        yield from trace.restore_values(index)
        match question:
            case SubtreeQuestion(first_leaf=start, stop_leaf=stop):
                digests = trace.hash_output_nodes(index, range(start, stop), SUBTREE_DEPTH)
                state = tuple(entry.digest for entry in trace.open_state(index + 1))
                return SubtreeAnswer(state, digests)
            case LeafQuestion(leaf_index=leaf_index):
                witness = encode(trace.build_tile_inputs(index, leaf_index))
            case WitnessQuestion():
                witness = encode(trace.build_witness(index))
        return WitnessAnswer(witness if len(witness) <= MAX_WITNESS_BYTES else None)

    def recompute_slot(self) -> Computation[Execution]:
        """Execute the slot once. Raise `WithdrawalError` unless that gives `signed_result`."""
        inputs = (self.program, self.slot, self.weights, self.dataset)
        self._execution = self._execution or (yield from iterate_contribution(*inputs))
        result = self._execution.compute_result(self.run_id, self.slot)
        if self.signed_result not in (None, result):
            raise WithdrawalError(_describe_variation("the result that it signed"))
        if self._execution.declared_error:
            raise WithdrawalError(f"the program declared {self._execution.declared_error}")
        return self._execution

    def compute_step_ends(self) -> Computation[tuple[Digest, ...]]:
        """Return the signed state after each step, the last of which is the update's digest."""
        if step_ends := self._find_step_ends():
            return step_ends
        execution = yield from self.recompute_slot()
        return *execution.step_digests, execution.update_digest

    def _find_step_ends(self) -> tuple[Digest, ...] | None:
        digests, result = self.step_digests, self.signed_result
        if (
            digests is not None
            and result is not None
            and len(digests) == self.program.step_count - 1
            and compute_trace_commitment(self.run_id, self.slot, digests) == result.trace_commitment
        ):
            return *digests, result.update_digest
        return None

    def _trace_step(self, step_index: int) -> Computation[StepTrace]:
        if self._step_trace is None or self._step_trace.step_index != step_index:
            self._step_trace = None  # Frees its values before the next trace allocates its own.
            trace = StepTrace(
                self.program, self.slot, self.weights, self.dataset, step_index, self.store_value
            )
            step_ends = yield from self.compute_step_ends()
            yield from trace.run_steps()
            digest = trace.compute_state_digest(self.program.count_operations(step_index))
            if digest != step_ends[step_index]:
                subject = f"the result that it signed (its state after step {step_index})"
                raise WithdrawalError(_describe_variation(subject))
            self._step_trace = trace
        return self._step_trace

    def _sign_claim(
        self, trace: StepTrace, operation_counts: tuple[int, ...]
    ) -> Signed[TraceClaim]:
        digests = tuple(map(trace.compute_state_digest, operation_counts))
        claim = TraceClaim(self.party_index, self.slot, trace.step_index, operation_counts, digests)
        return self.signing_key.sign(self.run_id, claim, hash_training(self.program.training))


def _describe_variation(subject: str) -> str:
    return (
        f"this machine did not reproduce {subject} from the same inputs; its hardware is faulty, "
        "or the program is not deterministic"
    )
