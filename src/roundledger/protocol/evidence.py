"""The evidence on which the ledger convicts."""

from typing import Annotated

import msgspec

from roundledger.protocol.audits import SlotResult
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Label, Record, Unsigned
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import (
    ParticipantField,
    ParticipantIndex,
)
from roundledger.protocol.signatures import Signed, Statement

# Replicas log every fraud proof. A dispute about a larger operation ends in a re-execution.
MAX_WITNESS_BYTES = 4 * 1024 * 1024
# A canonical `training.trace.OperationWitness`: the opening of a state, and the input values and
# dataset chunks of the next operation. Only nodes that run the program decode it.
EncodedWitness = Annotated[bytes, msgspec.Meta(max_length=MAX_WITNESS_BYTES)]
# Both ends of an interval and its split points at the largest `Policy.dispute_arity`.
MAX_CLAIMED_STATES = 257
OperationCounts = Annotated[tuple[Unsigned, ...], msgspec.Meta(max_length=MAX_CLAIMED_STATES)]


class EquivocationProof(Record, frozen=True):
    """Two different headers that one executor signed for one slot, under the same exclusions."""

    first: SignedHeader
    second: SignedHeader

    @property
    def is_conflicting(self) -> bool:
        first, second = self.first.body, self.second.body
        is_same_claim = (first.slot, first.executor_index) == (second.slot, second.executor_index)
        has_same_data = self.first.exclusions_digest == self.second.exclusions_digest
        return is_same_claim and has_same_data and first != second


class TraceClaim(Statement, frozen=True):
    """A party's claim about the states after the first `operation_counts` operations of a step."""

    DOMAIN = "trace-claim"
    # It names `amendments.hash_training`.
    NAMES_EXCLUSIONS = True

    party_index: ParticipantField
    slot: Slot
    step_index: Unsigned
    operation_counts: OperationCounts
    state_digests: Annotated[tuple[Digest, ...], msgspec.Meta(max_length=MAX_CLAIMED_STATES)]

    def get_state_digest(self, operation_count: int) -> Digest:
        for count, digest in zip(self.operation_counts, self.state_digests, strict=False):
            if count == operation_count:
                return digest
        raise VerificationError(
            f"the claim of party {self.party_index} has no state at "
            f"operation_count={operation_count}"
        )


class FraudProof(Record, frozen=True):
    """Shows that one operation does not lead from one state of a signed claim to the next."""

    operation_name: Label
    operation_index: Unsigned
    claim: Signed[TraceClaim]
    witness: EncodedWitness

    @property
    def party_index(self) -> ParticipantIndex:
        return self.claim.body.party_index


class Verdict(Record, frozen=True):
    """The referee's findings on one header. The ledger derives the convictions from them.

    A fraud proof shows that its signer lied, but not that the header is false: an executor can
    lose on purpose. Only `reexecution` therefore convicts auditors or appends an advisory.
    """

    header: SignedHeader
    fraud_proofs: tuple[FraudProof, ...]
    # The referee's own result, if it executed the whole slot.
    reexecution: SlotResult | None
    exchange_count: Unsigned = 0
