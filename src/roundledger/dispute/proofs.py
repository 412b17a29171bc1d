"""Verification of fraud proofs and equivocation proofs. It needs no ledger and no server."""

from collections.abc import Iterator
from contextlib import contextmanager

from roundledger.protocol.amendments import Training, hash_training, select_named_training
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import decode_canonical
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.evidence import EquivocationProof, FraudProof, TraceClaim
from roundledger.protocol.games import GameOutcome
from roundledger.protocol.signatures import PublicKey, verify_signature
from roundledger.training.program import Program
from roundledger.training.tiles import TileWitness, compute_claimed_state, execute_leaf
from roundledger.training.trace import OperationWitness, execute_operation


class GameAbortedError(VerificationError):
    """A game ends without a fraud proof."""

    def __init__(self, message: str, outcome: GameOutcome, *party_indexes: int) -> None:
        super().__init__(message)
        self.outcome = outcome
        self.party_indexes = party_indexes


@contextmanager
def attribute_errors(party_index: int) -> Iterator[None]:
    """Report a `VerificationError` of the block as an invalid answer of `party_index`."""
    try:
        yield
    except GameAbortedError:
        raise
    except VerificationError as error:
        raise GameAbortedError(str(error), GameOutcome.INVALID_ANSWER, party_index) from error


@contextmanager
def reject_failures(operation_name: str) -> Iterator[None]:
    """Two liars can agree on inputs that no honest execution reaches. Those prove nothing."""
    try:
        yield
    except (VerificationError, ConfigurationError):
        raise
    except Exception as error:
        raise VerificationError(f"operation {operation_name!r} raised {error!r}") from error


def compute_next_state(
    program: Program, claim: TraceClaim, operation_index: int, encoded_witness: bytes
) -> Digest:
    """Return the digest of the state that an operation produces from its state in `claim`."""
    witness = decode_canonical(encoded_witness, OperationWitness)
    position = (claim.step_index, operation_index)
    state_digest = claim.get_state_digest(operation_index)
    with reject_failures(program.graph.get_operation(*position).name):
        return execute_operation(program, claim.slot, *position, state_digest, witness)


def _is_claim_consistent(program: Program, proof: FraudProof, claimed_state: Digest) -> bool:
    claim, index = proof.claim.body, proof.operation_index
    position = (claim.step_index, index)
    if program.graph.get_operation(*position).tiling is None:
        return compute_next_state(program, claim, index, proof.witness) == claimed_state
    witness, state = decode_canonical(proof.witness, TileWitness), claim.get_state_digest(index)
    leaf = witness.claim
    with reject_failures(proof.operation_name):
        digest = execute_leaf(program, claim.slot, position, state, leaf.leaf_index, witness.inputs)
    if compute_claimed_state(program, position, witness) != claimed_state:
        raise VerificationError(f"leaf {leaf.leaf_index} is not part of the signed claim")
    return digest == leaf.digest


def verify_fraud_proof(
    run_id: Digest,
    program: Program,
    proof: FraudProof,
    public_key: PublicKey,
    training: Training = (),
) -> None:
    """Raise unless `public_key` signed two consecutive states that cannot both be true.

    A true state has exactly one witness, and the operation maps it to the next true state. No
    proof therefore exists against a party that signed only true claims. `training` needs no trust,
    because the claim's signature names the part that applies to its slot, and the level.
    """
    claim, index = verify_signature(run_id, proof.claim, public_key), proof.operation_index
    training = select_named_training(
        training, claim.slot.round_number, proof.claim.exclusions_digest
    )
    if proof.claim.exclusions_digest != hash_training(training):
        raise VerificationError("the claim is signed under other amendments of the training")
    program, claimed_state = program.amend_training(training), claim.get_state_digest(index + 1)
    operation_name = program.graph.get_operation(claim.step_index, index).name
    if proof.operation_name != operation_name:
        raise VerificationError(
            f"the proof has operation_name={proof.operation_name!r}, expected {operation_name!r}"
        )
    if _is_claim_consistent(program, proof, claimed_state):
        raise VerificationError(f"the claim about operation {operation_name!r} is consistent")


def verify_equivocation_proof(
    run_id: Digest, proof: EquivocationProof, public_key: PublicKey
) -> None:
    """Raise unless `public_key` signed two different headers for one slot."""
    verify_signature(run_id, proof.first, public_key)
    verify_signature(run_id, proof.second, public_key)
    if not proof.is_conflicting:
        raise VerificationError("the headers are not two results for one slot and executor")
