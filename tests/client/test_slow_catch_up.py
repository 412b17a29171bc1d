"""A link that carries a little more than one delta per round reaches the head through deltas."""

import asyncio
from collections import Counter
from contextlib import suppress

import numpy as np
import pytest

from roundledger.client.download.lineage import Version
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import hash_object
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.training.aggregation import hash_weights
from roundledger.training.codecs import create_codec
from roundledger.training.registry import build_recipe
from tests.aggregator.cluster import run_simulated

PARAMETER_COUNT, PACKETS_PER_DELTA = 4096, 20


class SharedLink:
    """Like a `Downloader`, it continues interrupted deltas. It has no snapshot to offer."""

    def __init__(self, deltas_per_second):
        self.deltas, self._packet_counts, self._lock = {}, Counter(), asyncio.Lock()
        self._packet_seconds = 1 / (deltas_per_second * PACKETS_PER_DELTA)

    async def fetch_delta(self, stripe_index, round_number, digest, is_optional):
        while self._packet_counts[digest] < PACKETS_PER_DELTA:
            async with self._lock:
                await asyncio.sleep(self._packet_seconds)
                self._packet_counts[digest] += 1
        return self.deltas[digest]


@pytest.mark.parametrize("deltas_per_round", [1.2, 1.5])
@run_simulated
async def test_deltas_in_progress_are_not_dropped_for_another_snapshot(deltas_per_round):
    recipe = build_recipe("synthetic", {"parameter_count": PARAMETER_COUNT}, b"")
    codec, cache = create_codec(recipe.delta_codec), WeightsCache(recipe)
    link, weights = SharedLink(deltas_per_round), np.ones(PARAMETER_COUNT, np.int32)
    digest = hash_weights(weights)
    cache.add_stripe(0, Version(0, compute_merkle_root([digest])), weights.copy())
    for number in range(1, 40):
        delta = codec.generate(b"%d" % number, PARAMETER_COUNT, 32)
        link.deltas[hash_object(delta)] = delta
        codec.accumulate([delta], weights)
        parent_digest, digest = compute_merkle_root([digest]), hash_weights(weights)
        results = (StripeResult(digest, hash_object(delta), digest, digest),)
        commit = CommittedRound(number, parent_digest, number, number, 0, 1, results)
        with suppress(TimeoutError):  # Each round cancels the load. The snapshot took the first 3.
            await asyncio.wait_for(cache.load_commit(link, commit), 1 if number > 3 else 1e-9)
            return
    pytest.fail("the client is still behind after 40 rounds")
