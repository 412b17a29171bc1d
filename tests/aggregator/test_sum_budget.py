"""A new member of large stripes copies its final rounds within the memory of one sum."""

import asyncio

from roundledger.server.aggregator.repair import compaction
from tests.aggregator.cluster import run_simulated
from tests.aggregator.test_replacement_memory import start_with_history
from tests.simulation.loop import wait_until


@run_simulated
async def test_one_round_of_a_process_is_compacted_at_a_time(monkeypatch):
    running, counts, write_file = set(), [], compaction._Compaction.write_file

    async def write_slowly(attempt, name):
        running.add(attempt)
        counts.append(len(running))
        await asyncio.sleep(0.3)
        running.remove(attempt)
        return await write_file(attempt, name)

    cluster = await start_with_history()
    await asyncio.sleep(5)
    monkeypatch.setattr(compaction._Compaction, "write_file", write_slowly)
    cluster.start_node(0)
    await cluster.wait_until_ready()
    await wait_until(lambda: not cluster.get_metric(0, "incomplete_final_rounds"))
    # At first, rounds that a replay may need have their own permit.
    assert len(counts) >= 6 and max(counts) <= 2 and counts[-1] == 1
