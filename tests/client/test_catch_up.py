"""A volunteer that has missed many rounds adds their deltas in a few passes."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from roundledger.client.download import weights_cache
from roundledger.client.download.lineage import Version
from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.recipe import LARGE_MODEL_CODEC
from roundledger.training.aggregation import apply_delta, hash_weights
from roundledger.training.codecs import create_codec
from roundledger.training.registry import build_recipe


class History:
    """The rounds of one stripe, and a downloader of their deltas."""

    def __init__(self, parameter_count, round_count):
        settings, codec = {"parameter_count": parameter_count}, create_codec(LARGE_MODEL_CODEC)
        self.recipe = build_recipe("synthetic", settings, b"text", delta_codec=LARGE_MODEL_CODEC)
        self.initial = values = np.zeros(parameter_count, np.int32)
        self.digests, self.deltas, self.fetched_rounds = [hash_weights(values)], [b""], []
        for index in range(round_count):
            # Two consecutive rounds have equal deltas.
            self.deltas.append(codec.generate(bytes([max(index, 1)]), parameter_count, None))
            values = apply_delta(self.recipe, values, self.deltas[-1])
            self.digests.append(hash_weights(values))

    def get_version(self, round_number):
        return Version(round_number, compute_merkle_root([self.digests[round_number]]))

    def create_cache(self, version_count, cache_type=weights_cache.WeightsCache):
        cache = cache_type(self.recipe, version_count * self.initial.nbytes)
        cache.add_stripe(0, self.get_version(0), self.initial.copy())
        for number in range(1, len(self.digests)):
            result = SimpleNamespace(
                weights=self.digests[number], delta=hash_object(self.deltas[number])
            )
            parent_digest = self.get_version(number - 1).weights_digest
            cache._lineage.add_commit(
                SimpleNamespace(round_number=number, parent_digest=parent_digest, results=[result])
            )
        return cache

    async def fetch_delta(self, stripe_index, round_number, digest, is_optional):
        await asyncio.sleep(0)
        self.fetched_rounds.append(round_number)
        return self.deltas[round_number]

    async def load_round(self, cache, round_number):
        weights = await cache.load_weights(self, round_number, [self.digests[round_number]])
        return weights.get_stripes()[0]


@pytest.fixture
def history():
    return History(8192, 130)


def test_only_the_versions_that_the_cache_keeps_are_hashed(history, monkeypatch):
    monkeypatch.setattr(weights_cache, "hash_weights", hash_mock := Mock(wraps=hash_weights))
    cache = history.create_cache(3)
    for number in (130, 129, 128):
        assert (
            hash_weights(asyncio.run(history.load_round(cache, number))) == history.digests[number]
        )
    assert hash_mock.call_count == len([62, 124, 128, 129, 130])


def test_a_cancelled_load_keeps_its_deltas(history):
    async def load_twice(cache):
        task = asyncio.create_task(history.load_round(cache, 100))
        for _ in range(1000):
            await asyncio.sleep(0)
            if len(history.fetched_rounds) >= 30:
                task.cancel()
        assert task.cancelled()
        return await history.load_round(cache, 130)

    assert hash_weights(asyncio.run(load_twice(history.create_cache(1)))) == history.digests[130]
    assert len(history.fetched_rounds) == len(set(history.fetched_rounds))


def test_damaged_weights_are_found_after_the_first_pass(history):
    cache = history.create_cache(1)
    cache.get_newest_stripe(0)[1][5] ^= 1
    with pytest.raises(VerificationError, match="round 62 has digest"):
        asyncio.run(history.load_round(cache, 130))
