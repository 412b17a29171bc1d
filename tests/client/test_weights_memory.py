"""A cache of one version keeps two in memory at most, and changes none that anything reads."""

import asyncio
import weakref
from types import SimpleNamespace

import numpy as np
import pytest

from roundledger.client.download import cached_stripe, weights_cache
from roundledger.client.download.lineage import Version
from roundledger.client.download.transfer_tasks import TransferTasks
from roundledger.client.download.weights_cache import WeightsCache
from roundledger.protocol.checkpoints import StripeResult
from roundledger.protocol.digests import hash_object
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.recipe import LARGE_MODEL_CODEC
from roundledger.training.aggregation import apply_delta, hash_weights
from roundledger.training.codecs import create_codec
from roundledger.training.registry import build_recipe
from tests.aggregator.cluster import run_simulated
from tests.support.runs import TEST_TEXT

PARAMETER_COUNT, ROUND_COUNT = 131_072, 8
TIMEOUT_MS = 60_000


class Chain:
    """A cache that holds round 0, and that counts its downloads and its copies."""

    def __init__(self, monkeypatch):
        settings = {"parameter_count": PARAMETER_COUNT}
        recipe = build_recipe("synthetic", settings, TEST_TEXT, delta_codec=LARGE_MODEL_CODEC)
        codec, values = create_codec(LARGE_MODEL_CODEC), np.zeros(PARAMETER_COUNT, np.int32)
        self.digests, self.commits, self.deltas = [hash_weights(values)], {}, {}
        self.cache = WeightsCache(recipe, max_bytes=0)
        self.cache.add_stripe(0, Version(0, self.get_base(0)), values)
        for number in range(1, ROUND_COUNT + 1):
            delta = bytes(codec.generate(bytes([number]) * 32, PARAMETER_COUNT, recipe.norm_cap))
            self.deltas[number], values = delta, apply_delta(recipe, values, delta)
            self.digests.append(hash_weights(values))
            result = StripeResult(bytes(32), hash_object(delta), self.digests[-1], bytes(32))
            parent = self.get_base(number - 1)
            self.commits[number] = CommittedRound(number, parent, 0, 0, 0, 1, (result,))
        self.fetched_rounds, self.copies, self.max_copy_count = [], [], 0
        monkeypatch.setattr(cached_stripe, "copy_array", self._copy_array)

    def get_base(self, number):
        return compute_merkle_root([self.digests[number]])

    async def fetch_delta(self, stripe_index, round_number, digest, *, is_optional=False):
        self.fetched_rounds.append(round_number)
        await asyncio.sleep(0.1)
        return self.deltas[round_number]

    def _copy_array(self, values):
        copy = values.copy()
        self.copies.append(weakref.ref(copy))
        self.max_copy_count = max(self.max_copy_count, sum(i() is not None for i in self.copies))
        return copy

    async def load_slot(self, number):
        assignment = SimpleNamespace(
            round_number=number + 1,
            base_digest=self.get_base(number),
            parent_digest=self.get_base(number - 1),
            stripe_deltas=(self.commits[number].results[0].delta,),
            stripe_weights=(self.digests[number],),
        )
        return await self.cache.load_assignment(self, assignment)

    async def run_audit(self, number):
        async with self.cache.reservations.reserve_base(self.get_base(number), TIMEOUT_MS):
            weights = await self.cache.load_weights(self, number, [self.digests[number]])
            await asyncio.sleep(1)
            assert hash_weights(weights.stripes[0]) == self.digests[number]


@pytest.fixture
def chain(monkeypatch):
    monkeypatch.setattr(weights_cache, "MAX_VERSION_COUNT", 1)
    return Chain(monkeypatch)


@run_simulated
async def test_weights_that_nothing_reads_advance_in_place(chain):
    for number in range(1, 5):
        await chain.load_slot(number)
    assert len(chain.copies) == 1
    part = (await chain.load_slot(4)).stripes[0][1:]
    expected = part.copy()
    assert hash_weights((await chain.load_slot(5)).stripes[0]) == chain.digests[5]
    assert len(chain.copies) == 2 and np.array_equal(part, expected)


@run_simulated
async def test_audits_of_many_bases_add_one_version_and_leave_the_slots(chain):
    for number in range(1, 7):
        await chain.load_slot(number)
    audits = asyncio.gather(*map(chain.run_audit, [5, 2, 6, 3, 4, 2]))
    for number in 7, 8:
        await asyncio.sleep(2.5)
        chain.fetched_rounds.clear()
        await asyncio.wait_for(chain.load_slot(number), 0.15)
        assert chain.fetched_rounds == [number]
    await audits
    assert chain.max_copy_count == 2


@run_simulated
async def test_hosts_of_one_process_share_a_version_that_the_cache_has_evicted(chain):
    for number in 1, 2, 3:
        await chain.load_slot(number)
    held = []
    for number in [1, 2] * 5:
        held.append(await chain.cache.load_commit(chain, chain.commits[number]))
    assert len({id(weights.stripes[0]) for weights in held}) == 2


@run_simulated
async def test_a_load_that_is_cancelled_during_a_pass_loses_no_version(chain, monkeypatch):
    async def compute_slowly(_, compute):
        await asyncio.sleep(1)
        return compute()

    await chain.load_slot(1)
    monkeypatch.setattr(weights_cache, "compute_by_size", compute_slowly)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(chain.load_slot(2), 0.5)
    assert hash_weights((await chain.load_slot(3)).stripes[0]) == chain.digests[3]
    assert chain.fetched_rounds == [1, 2, 3] and len(chain.copies) == 1


@run_simulated
async def test_a_prefetch_takes_only_the_deltas_while_an_audit_holds_the_memory(chain):
    for number in 1, 2:
        await chain.load_slot(number)
    audit = asyncio.create_task(chain.run_audit(1))
    await asyncio.sleep(0.5)
    await chain.cache.prefetch_commit(chain, chain.commits[3])
    assert chain.fetched_rounds == [1, 2, 3] and chain.max_copy_count == 2
    await audit
    await chain.load_slot(3)
    assert chain.fetched_rounds == [1, 2, 3]


@run_simulated
async def test_a_holder_that_hangs_delays_another_base_for_a_bounded_time(chain):
    reservations, loop = chain.cache.reservations, asyncio.get_running_loop()
    async with reservations.reserve_base(b"lost", TIMEOUT_MS):
        start_seconds = loop.time()
        async with reservations.reserve_base(b"other", TIMEOUT_MS):
            assert loop.time() - start_seconds == pytest.approx(TIMEOUT_MS / 1000)
    assert reservations.is_available(b"third")


@run_simulated
async def test_a_host_resumes_a_transfer_that_another_host_of_its_process_began():
    first, second = TransferTasks(), TransferTasks()
    task = first.create_task(asyncio.sleep(1))
    await second.wait_for_task(task, TIMEOUT_MS)
    assert task.done() and not task.cancelled()
