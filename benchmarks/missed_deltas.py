"""The CPU time in which a returning volunteer hashes and applies one stripe's missed deltas."""

import asyncio
import time
from typing import cast

import numpy as np

from benchmarks.reporting import create_parser, print_result
from roundledger.client.download.lineage import Version
from roundledger.client.download.transfers import Downloader
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.identifiers import LogIndex, RoundNumber
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.recipe import LARGE_MODEL_CODEC
from roundledger.training.aggregation import hash_weights
from roundledger.training.codecs import create_codec
from roundledger.training.registry import build_recipe

FULL_PARAMETER_COUNT = 1_200_000_000
DELTA_MAGNITUDE = 256


class _DeltaSource:
    """Replaces the network, but hashes each delta as a download does."""

    def __init__(self) -> None:
        self.deltas: dict[Digest, bytes] = {}

    async def fetch_delta(self, _stripe: int, _round: int, digest: Digest, **_: bool) -> bytes:
        return self.deltas[hash_object(self.deltas[digest])]


async def measure_core_seconds(parameter_count: int, round_count: int) -> float:
    settings = {"parameter_count": parameter_count}
    recipe = build_recipe("synthetic", settings, b"", delta_codec=LARGE_MODEL_CODEC)
    codec, source, cache = create_codec(recipe.delta_codec), _DeltaSource(), WeightsCache(recipe, 1)
    weights = np.ones(parameter_count, np.int32)
    digest = hash_weights(weights)
    cache.add_stripe(0, Version(0, compute_merkle_root([digest])), weights.copy())
    for number in range(1, round_count + 1):
        delta = codec.generate(b"%d" % number, parameter_count, DELTA_MAGNITUDE)
        source.deltas[hash_object(delta)] = delta
        codec.accumulate([delta], weights)
        parent_digest, digest = compute_merkle_root([digest]), hash_weights(weights)
        results = (StripeResult(digest, hash_object(delta), digest, digest),)
        fields = RoundNumber(number), parent_digest, LogIndex(number), number, 0, 1
        cache._lineage.add_commit(CommittedRound(*fields, results))
    start_seconds = time.process_time()
    await cache.load_weights(cast(Downloader, source), round_count, [digest])
    return time.process_time() - start_seconds


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--parameters", type=int, default=75_000_000, help="in the stripe")
    parser.add_argument("--rounds", type=int, default=245, help="the missed rounds")
    options = parser.parse_args()
    seconds = asyncio.run(measure_core_seconds(options.parameters, options.rounds))
    full_seconds = seconds * FULL_PARAMETER_COUNT / options.parameters
    print_result({"core_seconds": seconds, "full_size_core_seconds": full_seconds}, options.json)


if __name__ == "__main__":
    main()
