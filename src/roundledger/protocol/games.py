"""The result of a bisection game that ended after its verdict. From revision 3 on."""

from enum import StrEnum

from roundledger.protocol.audits import Challenge
from roundledger.protocol.encoding import Label, NamedRecord, Record, Unsigned
from roundledger.protocol.evidence import FraudProof
from roundledger.protocol.identifiers import ParticipantField
from roundledger.protocol.signatures import Signed


class GameOutcome(StrEnum):
    PROVED = "proved"
    # The referee found a false claim, but its proof would hold training data.
    EXPOSES_DATA = "exposes_data"
    # The operation is known, but its witness exceeds `MAX_WITNESS_BYTES`.
    OVERSIZED_WITNESS = "oversized_witness"
    SILENCE = "silence"
    INVALID_ANSWER = "invalid_answer"
    # No game is played about a slot that reads a replacement of excluded data.
    REPLACED_DATA = "replaced_data"
    # A worker rejected the proof, or it accuses only a party that this verdict did not convict.
    UNCONFIRMED = "unconfirmed"


class GameSummary(NamedRecord, frozen=True, kw_only=True):
    """How and where a game ended."""

    exchange_count: Unsigned = 0
    # Set once the interval has one operation.
    operation_name: Label | None = None
    # The operations [start, stop) of step `step_index` that hold the first divergence.
    operation_range: tuple[Unsigned, Unsigned] | None = None
    outcome: GameOutcome
    # Those that were silent, sent the invalid answer, or signed a false claim.
    party_indexes: tuple[ParticipantField, ...] = ()
    # The tag of the last question.
    question: Label | None = None
    step_index: Unsigned | None = None

    def describe_outcome(self) -> str:
        parties = " and ".join(f"participant {index}" for index in self.party_indexes)
        location = ""
        if self.operation_name:
            location = f" about operation {self.operation_name}"
        elif self.operation_range:
            start, stop = self.operation_range
            location = f" about operations {start} to {stop - 1} of step {self.step_index}"
        question = f"the {self.question} question{location}"
        return {
            GameOutcome.PROVED: f"{parties} signed a false claim{location}",
            GameOutcome.EXPOSES_DATA: f"the proof{location} would hold training data",
            GameOutcome.OVERSIZED_WITNESS: f"the proof{location} would be too large",
            GameOutcome.SILENCE: f"{parties} did not answer {question}",
            GameOutcome.INVALID_ANSWER: f"{parties or 'a party'} failed {question}",
            GameOutcome.REPLACED_DATA: "the slot reads a replacement of excluded data",
            GameOutcome.UNCONFIRMED: f"the referee confirmed no proof{location}",
        }[self.outcome]


class GameResult(NamedRecord, frozen=True, kw_only=True):
    fraud_proofs: tuple[FraudProof, ...] = ()
    summary: GameSummary
    verdict_index: Unsigned


class OpenLateGame(Record, frozen=True, tag="late_game"):
    """A challenge that the verdict on its header has overtaken. It opens a game, and no dispute."""

    challenge: Signed[Challenge]


class RecordGame(Record, frozen=True, tag="game"):
    """Adds evidence to the verdict at `result.verdict_index`, and changes no standing or credit."""

    result: GameResult
