"""A move ends although its group has lost a round, and deletes nothing that is left of it."""

import asyncio

import pytest

from roundledger.protocol.replies import RequestError
from roundledger.server.aggregator.repair import compaction
from roundledger.server.aggregator.store.round_inventory import read_inventory
from tests.aggregator.cluster import create_archive, run_simulated
from tests.aggregator.test_archive_losses import refuse_reexecutions
from tests.aggregator.test_moves import MovingCluster, allow_moves  # noqa: F401
from tests.simulation.loop import wait_until
from tests.support.known_issues import expect_failure


class LossyCluster(MovingCluster):
    def block_referee(self):
        pass

    def get_store(self, index):
        return self.nodes[index].members[0].store

    async def read_inventory(self, index):
        store = self.get_store(index)
        return await read_inventory(store, await store.load_commit(1))

    async def wait_for_loss(self, *indexes):
        await wait_until(
            lambda: all("final_round_incomplete" in self.list_problems(i) for i in indexes)
        )

    def list_round_files(self, index):
        history = self.get_store(index).history
        return self.list_files(index, history.format_name(1, ""))


async def lose_round(loss):
    """The updates of hosts 0 and 1 are fakes. Aggregator 3 is about to replace aggregator 0."""
    archive = create_archive() if loss == "archive" else None
    cluster = await LossyCluster(archive=archive, keep_backups=False).start()
    refuse_reexecutions(cluster, {0, 1})
    await cluster.run_rounds(3, is_finalized=True)
    await (cluster.wait_until_archived() if archive else cluster.wait_for_history())
    if archive:
        del archive.objects[min(key for key in archive.objects if key.endswith("/000000"))]
    for index in () if archive else range(3):
        store = cluster.get_store(index)
        names = cluster.list_round_files(index)
        [name] = [name for name in names if not name.endswith(".result")]
        if loss == "one_update":
            extent = (await store.history.find_index(1)).extents[0]
            cluster.disks[index].flip_bit(name, extent.offset + extent.byte_count)
        else:
            for lost_name in names if loss == "all_files" else [name]:
                cluster.disks[index].delete_file(lost_name)
        store.record_damage(1)
    await cluster.wait_for_loss(0, 1, 2)
    cluster.add_aggregator()
    return cluster


@pytest.mark.parametrize("loss", ["one_update", "all_updates", "all_files", "archive"])
@run_simulated
async def test_a_whole_group_moves_with_what_is_left_of_a_lost_round(loss, monkeypatch):
    monkeypatch.setattr(compaction, "COMPACTED_RECORD_BYTES", 64)
    cluster = await lose_round(loss)
    expected = await cluster.read_inventory(0)
    assert bool(expected.delta_digests) == (loss != "all_files")
    assert (1 in expected.update_indexes) == (loss == "one_update")
    for _ in range(2):
        cluster.add_aggregator()
    cluster.place_stripes((3, 4, 5))
    await cluster.finish_moves()
    await wait_until(lambda: not any(cluster.list_files(i, "stripe-0") for i in range(3)))
    await cluster.wait_for_loss(3, 4, 5)
    for index in 3, 4, 5:
        assert (await cluster.read_inventory(index)).includes_parts(expected)
    await cluster.check_updates(3, 2)


@run_simulated
async def test_a_move_waits_for_the_answer_of_its_source_about_a_lost_round():
    cluster = await lose_round("all_updates")
    cluster.crash_node(0)
    cluster.place_stripes((3, 1, 2))
    await asyncio.sleep(60)
    assert cluster.get_progress().missing_round_count == 1
    cluster.disks[0].wipe()
    cluster.start_node(0)
    await cluster.finish_moves()


@expect_failure("the source's disk may have the round")
@run_simulated
async def test_a_move_ends_without_its_dead_source_although_a_round_is_lost():
    cluster = await lose_round("all_updates")
    cluster.crash_node(0)
    cluster.place_stripes((3, 1, 2))
    await asyncio.sleep(600)
    assert not cluster.get_progress().missing_round_count


@expect_failure("nothing can compute a fake again", RequestError)
@run_simulated
async def test_a_group_without_an_archive_serves_a_missed_fake_that_every_member_has_lost():
    cluster = await lose_round("all_files")
    await asyncio.sleep(600)
    await cluster.check_updates(0, 1)
