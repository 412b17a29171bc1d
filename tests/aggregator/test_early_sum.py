"""The order in which sums are stored after a rollback, which bounds their memory."""

import asyncio

from roundledger.server.aggregator import sizes
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_step_in_place import get_member, run_derived_rounds


@run_simulated
async def test_the_newest_sum_leaves_the_memory_before_older_ones_are_stored(monkeypatch):
    monkeypatch.setattr(sizes, "MIN_UPDATES_PER_SUM_RATIO", 0)
    cluster = await Cluster(12, cache_bytes=1).start()
    member, writes = get_member(cluster), []
    files, write_sum = member.states.sums, member.states.sums.write_sum
    await run_derived_rounds(cluster, 2)
    member._sums._awaits_screens = lambda _: False

    async def record_write(round_sum):
        writes.append((round_sum.commit.round_number, member._sums.latest is not None))
        await write_sum(round_sum)

    await cluster.fill_round()
    files.write_sum = record_write
    async with member._shared.pacer._step_lock:
        monkeypatch.setattr(type(member._shared.pacer), "max_delay_ms", 1)
        await cluster.close_round(vote_count=3)
        await asyncio.sleep(0.5)
        for round_number in 1, 2:
            await files.delete_sum(round_number)
    await asyncio.sleep(1)
    assert writes == [(3, True), (1, False), (2, False)]
