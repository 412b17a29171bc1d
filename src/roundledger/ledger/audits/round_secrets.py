"""The leader's access to the secret values of the state's current beacon chain."""

from collections.abc import Sequence

from roundledger.ledger.state import LedgerState
from roundledger.protocol.beacon import SEGMENT_LENGTH, BeaconChain
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, CorruptMemoryError


def find_owner_chain(state: LedgerState, beacons: Sequence[BeaconChain]) -> BeaconChain:
    commitment = state.audits.beacon_commitment
    for beacon in beacons:
        if beacon.commitment == commitment:
            return beacon
    raise ConfigurationError(f"the leader lacks the beacon chain {commitment.hex()}")


def compute_beacon_value(
    state: LedgerState, beacons: Sequence[BeaconChain], position: int
) -> Digest:
    chain, derivation = find_owner_chain(state, beacons), state.audits.derivation
    if derivation is None:
        return chain.compute_value(position)
    if derivation.value_count - position > SEGMENT_LENGTH + state.policy.history_bound:
        raise CorruptMemoryError(
            f"value_count={derivation.value_count} is impossible at beacon position {position}"
        )
    return chain.compute_derived_value(derivation, position)
