"""The hash chain that supplies the randomness of audits.

The manifest holds the end of the chain and the replicas hold its seed. The ledger reveals the
chain backwards, so each value is verifiable once revealed and unpredictable before.
"""

from roundledger.protocol.digests import Digest, hash_bytes, hash_values
from roundledger.protocol.encoding import Positive, Record
from roundledger.protocol.errors import ConfigurationError

SEGMENT_LENGTH = 1024
# About a million values: three years of 90 s rounds. The owner can replace the chain.
DEFAULT_SEGMENT_COUNT = 1024


def hash_beacon_value(value: Digest) -> Digest:
    """Return the value that the ledger reveals just before `value`."""
    return hash_bytes("beacon", value)


def _advance_chain(value: Digest, step_count: int) -> Digest:
    for _ in range(step_count):
        value = hash_beacon_value(value)
    return value


class ChainDerivation(Record, frozen=True):
    """The public parameters of a chain that derives from the seed of a `BeaconChain`."""

    nonce: Digest
    value_count: Positive


class BeaconChain(Record, frozen=True):
    """The secret chain, stored as every `SEGMENT_LENGTH`-th value."""

    stored_values: tuple[Digest, ...]

    def __repr__(self) -> str:
        return f"BeaconChain(commitment={self.commitment.hex()})"

    @property
    def commitment(self) -> Digest:
        return self.stored_values[0]

    def compute_value(self, position: int) -> Digest:
        """Return the value of the `position`-th reveal, counting from 1."""
        value_index = -(-position // SEGMENT_LENGTH)
        if value_index >= len(self.stored_values):
            raise ConfigurationError(f"the beacon chain ends before position {position}")
        return _advance_chain(
            self.stored_values[value_index], value_index * SEGMENT_LENGTH - position
        )

    def compute_derived_value(self, derivation: ChainDerivation, position: int) -> Digest:
        """Like `compute_value`, in the derived chain. `position` 0 is its commitment."""
        if position > derivation.value_count:
            raise ConfigurationError(f"the derived beacon chain ends before position {position}")
        seed = hash_values("derived-beacon", self.stored_values[-1], derivation)
        return _advance_chain(seed, derivation.value_count - position)


def build_beacon_chain(seed: Digest, segment_count: int = DEFAULT_SEGMENT_COUNT) -> BeaconChain:
    stored_values = [seed]
    for _ in range(segment_count):
        stored_values.append(_advance_chain(stored_values[-1], SEGMENT_LENGTH))
    return BeaconChain(tuple(reversed(stored_values)))
