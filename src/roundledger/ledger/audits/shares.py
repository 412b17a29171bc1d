"""Divides the audits among the ready auditors by weight, with a cap on each key's share."""

from collections.abc import Sequence
from itertools import repeat
from typing import Any

import numpy as np

from roundledger.ledger.audits.pool import MAX_SHARE_PERCENT, compute_cap_size
from roundledger.ledger.audits.state import AuditorPool
from roundledger.ledger.table.compilation import kernel
from roundledger.ledger.table.layout import Integers
from roundledger.protocol.identifiers import ParticipantIndex

SHARE_BITS = 32
TOTAL_SHARE = 2**SHARE_BITS
# From this sum of weights on, `_fill_shares` would overflow 64 bits.
_MAX_COMPILED_WEIGHT = 2**61


@kernel
def _fill_shares(
    weights: Integers, remaining_weight: int, max_share: int, shares: Integers
) -> None:
    """Give each its part of what the heavier ones have left."""
    remaining_share = TOTAL_SHARE
    for rank, weight in enumerate(weights):
        share, remainder = 0, 0
        if remaining_weight:
            # `remaining_share * weight // remaining_weight`, one bit at a time.
            for bit in range(SHARE_BITS, -1, -1):
                share, remainder = 2 * share, 2 * remainder + (remaining_share >> bit & 1) * weight
                for _ in range(2):
                    carry = remainder >= remaining_weight
                    share, remainder = share + carry, remainder - carry * remaining_weight
            remaining_weight -= weight
        else:
            share = remaining_share // (len(weights) - rank)
        shares[rank] = share = min(share, max_share)
        remaining_share -= share


def compute_shares(
    indexes: Integers, weights: Integers, cap_size: int
) -> tuple[Integers, Integers]:
    """Divide `TOTAL_SHARE` by weight. What exceeds the cap goes to the others, weighted or not.

    Return the shares, and the offsets of the keys from the heaviest to the lightest.
    """
    ranking, shares = np.lexsort((indexes, weights))[::-1], np.zeros_like(weights)
    max_share = TOTAL_SHARE * MAX_SHARE_PERCENT // (100 * cap_size)
    max_share = max(max_share, TOTAL_SHARE // max(1, len(ranking)))
    if (total_weight := sum(weights.tolist())) < _MAX_COMPILED_WEIGHT:
        _fill_shares(weights[ranking], total_weight, max_share, shares)
    else:
        exact_weights: Any = weights[ranking].tolist()
        _fill_shares.interpret(exact_weights, total_weight, max_share, shares)
    shares[ranking] = shares.copy()
    return shares, ranking


def compute_ready_shares(
    pool: AuditorPool, ready: Sequence[ParticipantIndex], is_repeat: bool = False
) -> Integers:
    """`ready` has the members of `pool.ready`, in the order of the result."""
    weights_by_index = pool.repeat_weights if is_repeat else pool.weights
    weights = np.fromiter(map(weights_by_index.get, ready, repeat(0)), np.int64)
    return compute_shares(np.array(ready, np.int64), weights, compute_cap_size(pool))[0]


def compute_share_ends(
    pool: AuditorPool, ready: Sequence[ParticipantIndex], is_repeat: bool = False
) -> Integers:
    """Return 0 and then the running total of the shares. A number below the last selects a key."""
    return np.concatenate(([0], compute_ready_shares(pool, ready, is_repeat).cumsum()))
