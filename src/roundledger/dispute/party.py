"""A party's side of the bisection game. An executor and a challenger play it alike."""

from dataclasses import dataclass, field
from functools import cached_property

from roundledger.protocol.api.disputes import (
    Answer,
    ClaimsAnswer,
    ClaimsQuestion,
    CommitmentAnswer,
    CommitmentQuestion,
    Question,
    WitnessAnswer,
    WitnessQuestion,
)
from roundledger.protocol.contributions import Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import encode
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.evidence import MAX_WITNESS_BYTES, TraceClaim
from roundledger.protocol.signatures import Signed, SigningKey
from roundledger.training.dataset import Dataset
from roundledger.training.execution import StepTrace, execute_contribution
from roundledger.training.program import Program
from roundledger.training.weights import Weights


@dataclass
class Party:
    """Recomputes `slot` to answer questions, so it needs nothing from the first execution.

    One thread at a time may use it.
    """

    run_id: Digest
    party_index: int
    signing_key: SigningKey
    program: Program
    slot: Slot
    weights: Weights
    dataset: Dataset
    _step_trace: StepTrace | None = field(default=None, init=False)

    def answer_question(self, question: Question) -> Answer:
        """Raise `VerificationError` if `question` names a state that the program does not have."""
        match question:
            case CommitmentQuestion():
                return CommitmentAnswer(self._step_digests)
            case ClaimsQuestion(step_index, operation_counts):
                return ClaimsAnswer(self._sign_claim(step_index, operation_counts))
            case WitnessQuestion(step_index, operation_index):
                witness = encode(self._trace_step(step_index).build_witness(operation_index))
                return WitnessAnswer(witness if len(witness) <= MAX_WITNESS_BYTES else None)

    @cached_property
    def _step_digests(self) -> tuple[Digest, ...]:
        execution = execute_contribution(self.program, self.slot, self.weights, self.dataset)
        return execution.step_digests

    def _trace_step(self, step_index: int) -> StepTrace:
        if self._step_trace is None or self._step_trace.step_index != step_index:
            self._step_trace = StepTrace(
                self.program, self.slot, self.weights, self.dataset, step_index
            )
        return self._step_trace

    def _sign_claim(self, step_index: int, operation_counts: tuple[int, ...]) -> Signed[TraceClaim]:
        state_digests = self._trace_step(step_index).state_digests
        if (count := max(operation_counts, default=0)) >= len(state_digests):
            raise VerificationError(f"step {step_index} has no state at operation_count={count}")
        digests = tuple(state_digests[count] for count in operation_counts)
        claim = TraceClaim(self.party_index, self.slot, step_index, operation_counts, digests)
        return self.signing_key.sign(self.run_id, claim)
