"""The digests that identify a checkpoint and the round result that produced it."""

from collections.abc import Sequence

from roundledger.protocol.digests import Digest, hash_values
from roundledger.protocol.encoding import Record
from roundledger.protocol.merkle import compute_merkle_root


class Checkpoint(Record, frozen=True):
    """Per-stripe digests of the weights (little-endian int32) and of the optimizer state."""

    stripe_weights: tuple[Digest, ...]
    stripe_optimizers: tuple[Digest, ...]

    def compute_weights_digest(self) -> Digest:
        """Return the digest that slots computed on these weights name as their base."""
        return compute_merkle_root(self.stripe_weights)

    def compute_digest(self) -> Digest:
        return hash_values(
            "checkpoint", self.compute_weights_digest(), compute_merkle_root(self.stripe_optimizers)
        )


class StripeResult(Record, frozen=True):
    """The digests of one stripe after one round."""

    aggregate: Digest
    delta: Digest
    weights: Digest
    optimizer: Digest


def build_checkpoint(results: Sequence[StripeResult]) -> Checkpoint:
    return Checkpoint(
        tuple(result.weights for result in results), tuple(result.optimizer for result in results)
    )
