"""The evidence on which the ledger convicts."""

from typing import Annotated

import msgspec

from roundledger.protocol.audits import SlotResult
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Label, Record, Unsigned
from roundledger.protocol.signatures import Signed, Statement

# Replicas log every fraud proof. A dispute about a larger operation ends in a re-execution.
MAX_WITNESS_BYTES = 4 * 1024 * 1024
# A canonical `training.trace.OperationWitness`: the opening of a state, and the input values and
# dataset chunks of the next operation. Only nodes that run the program decode it.
EncodedWitness = Annotated[bytes, msgspec.Meta(max_length=MAX_WITNESS_BYTES)]


class EquivocationProof(Record, frozen=True):
    """Two different headers that one executor signed for one slot."""

    first: SignedHeader
    second: SignedHeader

    @property
    def is_conflicting(self) -> bool:
        first, second = self.first.body, self.second.body
        is_same_claim = (first.slot, first.executor_index) == (second.slot, second.executor_index)
        return is_same_claim and first != second


class TraceClaim(Statement, frozen=True):
    """A party's claim about the state after the first `operation_count` operations of a step."""

    DOMAIN = "trace-claim"

    party_index: Unsigned
    slot: Slot
    step_index: Unsigned
    operation_count: Unsigned
    state_digest: Digest


class FraudProof(Record, frozen=True):
    """Shows that one operation does not lead from one signed claim of a party to its next."""

    operation_name: Label
    before: Signed[TraceClaim]
    after: Signed[TraceClaim]
    witness: EncodedWitness

    @property
    def party_index(self) -> int:
        return self.after.body.party_index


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
