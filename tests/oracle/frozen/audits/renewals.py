"""Moves the draws of a version 2 ledger to a beacon chain that no other history has revealed.

The chain derives from the secret seed of the owner's chain and from a public nonce, so every
replica can compute it. See journal/beacon-after-a-restore.md.
"""

from collections.abc import Sequence

from roundledger.protocol.beacon import SEGMENT_LENGTH, BeaconChain, ChainDerivation
from roundledger.protocol.digests import Digest
from roundledger.protocol.entries import RenewBeacon
from tests.oracle.frozen.audits.draw_generator import compute_beacon_value, find_owner_chain
from tests.oracle.frozen.audits.pool import invalidate_draws
from tests.oracle.frozen.state import LedgerState, RejectedCommandError


def _list_drawable_positions(state: LedgerState) -> range:
    """Return the positions of the secrets from which the non-final rounds draw."""
    audits = state.audits
    value_count = max(1, state.last_opened_round - audits.revealed_round)
    return range(audits.beacon_position + 1, audits.beacon_position + 1 + value_count)


def is_chain_exhausted(state: LedgerState, derivation: ChainDerivation) -> bool:
    return _list_drawable_positions(state)[-1] > derivation.value_count


def build_renewal(state: LedgerState, beacons: Sequence[BeaconChain], nonce: Digest) -> RenewBeacon:
    """Raise `ConfigurationError` if the owner's chain is missing or its seed would be public."""
    chain = find_owner_chain(state, beacons)
    # The slice bounds the work if a round number in memory is wrong.
    positions = _list_drawable_positions(state)[: max(1, len(state.rounds))]
    if previous := state.audits.derivation:
        positions = range(positions.start, min(positions.stop, previous.value_count + 1))
    else:
        chain.compute_value(positions.stop)  # The chain's last value is its seed.
    derivation = ChainDerivation(nonce, len(positions) + SEGMENT_LENGTH)
    return RenewBeacon(
        chain.commitment,
        derivation,
        chain.compute_derived_value(derivation, 0),
        tuple(compute_beacon_value(state, beacons, position) for position in positions),
    )


def renew_beacon(state: LedgerState, command: RenewBeacon) -> None:
    audits = state.audits
    if command.owner_commitment != audits.beacon_commitment:
        raise RejectedCommandError(
            f"owner_commitment={command.owner_commitment.hex()} is not the current beacon chain"
        )
    audits.derivation, audits.renewal_index = command.derivation, state.log_index
    audits.beacon_value, audits.beacon_position = command.commitment, 0
    invalidate_draws(state)
