"""A new member of large stripes never holds a state twice."""

import asyncio

from roundledger.server.aggregator.derive.state_transfer import StateTransfer
from roundledger.server.aggregator.store.states import StateStore
from tests.aggregator.cluster import Cluster, run_simulated
from tests.aggregator.test_step_in_place import run_derived_rounds

GROUPS = ((0, 1, 2), (0, 1, 2))


async def start_with_history():
    cluster = await Cluster(12, parameter_count=8200, stripe_groups=GROUPS, cache_bytes=1).start()
    await run_derived_rounds(cluster, 3, is_finalized=True)
    cluster.crash_node(0)
    cluster.disks[0].wipe()
    return cluster


@run_simulated
async def test_a_copied_state_gets_its_snapshot_before_its_first_step(monkeypatch):
    cluster = await start_with_history()
    await run_derived_rounds(cluster, 1)
    monkeypatch.setattr(StateStore, "_is_snapshot_due", lambda _: False)  # As during a long pause.
    cluster.start_node(0)
    await cluster.wait_until_ready()
    await cluster.fill_round()
    await cluster.close_round(vote_count=3)
    assert cluster.get_metric(0, "state_copies_total") == 0


@run_simulated
async def test_one_stripe_copies_its_state_at_a_time(monkeypatch):
    running, counts, download_state = set(), [], StateTransfer._download_state

    async def download_slowly(transfer, name, commit):
        running.add(transfer)
        counts.append(len(running))
        await asyncio.sleep(0.3)
        running.remove(transfer)
        return await download_state(transfer, name, commit)

    cluster = await start_with_history()
    monkeypatch.setattr(StateTransfer, "_download_state", download_slowly)
    cluster.start_node(0)
    await cluster.wait_until_ready()
    assert len(counts) >= len(GROUPS) and max(counts) == 1
