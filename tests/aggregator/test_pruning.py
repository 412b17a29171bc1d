"""`retention_rounds`."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.ledger.state import Dispute
from roundledger.protocol.audits import Challenge, get_claimed_result
from roundledger.protocol.history import Advisory
from roundledger.protocol.orders import RemoveData
from roundledger.protocol.replies import NotFoundError
from roundledger.protocol.signatures import Signed
from roundledger.protocol.takedowns import ChunkRange, Exclusion, RemovedChunks, RoundReaders
from tests.aggregator.cluster import Cluster, create_archive, run_simulated

UNVERIFIED_ROUND = 2


async def check_retention(cluster, pruned_rounds):
    await cluster.wait_until_ready()
    await cluster.wait_for_history()
    # The archive's blocks go only after their sum has proved durable there too.
    await asyncio.sleep(10 if cluster.archive else 4)
    for index in cluster.indexes:
        for number, (summary, *_) in cluster.replica.round_replies.items():
            await cluster.check_objects(index, summary.commit)
            if number in pruned_rounds:
                with pytest.raises(NotFoundError, match="retention_rounds"):
                    await cluster.check_updates(index, number)
            else:
                await cluster.check_updates(index, number)
    contents = [data for disk in cluster.disks for data in disk.copy_image().values()]
    stored = b"".join([*contents, *(cluster.archive.objects.values() if cluster.archive else ())])
    for number in pruned_rounds:
        for header in cluster.replica.round_replies[number][1]:
            assert cluster.payloads[header.body.update_digest][0] not in stored


@pytest.mark.parametrize("has_archive", [False, True])
@run_simulated
async def test_only_old_and_fully_reexecuted_rounds_lose_their_updates(has_archive):
    archive = create_archive() if has_archive else None
    cluster = await Cluster(archive=archive, retention_rounds=2).start()
    replies = cluster.replica.round_replies
    for number in range(1, 7):
        await cluster.run_rounds(1)
        summary, *rest = replies[number]
        count = summary.contribution_count - (number == UNVERIFIED_ROUND)
        replies[number] = replace(summary, reexecuted_count=count), *rest
        await cluster.finalize_rounds()
    await check_retention(cluster, {1, 3, 4})

    cluster.crash_node(0)
    cluster.disks[0].wipe()
    cluster.start_node(0)
    await check_retention(cluster, {1, 3, 4})
    assert not any(cluster.get_metric(i, "reexecuted_updates_total") for i in cluster.indexes)

    cluster.restart_nodes(wiped_indexes=cluster.indexes)
    await check_retention(cluster, {1, 3, 4})


@run_simulated
async def test_rounds_keep_their_updates_while_they_may_have_read_removed_data():
    cluster = await Cluster(retention_rounds=2).start()
    await cluster.wait_until_ready()
    ranges, replies = (ChunkRange(0, 1),), cluster.replica.round_replies
    states = [cluster.nodes[index].state for index in cluster.indexes]
    for state in *states, cluster.state:
        state.exclusions = (Exclusion(4, ranges, 2),)
    for number in range(1, 7):
        await cluster.run_rounds(1)
        summary, *rest = replies[number]
        replies[number] = replace(summary, reexecuted_count=summary.contribution_count), *rest
        await cluster.finalize_rounds()
    await check_retention(cluster, {4})
    for state in states:
        state.removal = RemoveData(RemovedChunks(ranges), (RoundReaders(2, (0,)),))
    await cluster.run_rounds(1)
    await check_retention(cluster, {1, 3, 4})


@run_simulated
async def test_rounds_keep_their_updates_while_one_is_disputed_or_proved_false():
    cluster = await Cluster(retention_rounds=2).start()
    replies = cluster.replica.round_replies
    states = [cluster.nodes[index].state for index in cluster.indexes]
    for number in range(1, 7):
        await cluster.run_rounds(1)
        summary, headers, hosts = replies[number]
        replies[number] = replace(summary, reexecuted_count=len(headers)), headers, hosts
        await cluster.finalize_rounds()
        header = headers[0].body
        challenge = Signed(Challenge(1, headers[0], get_claimed_result(header)), b"")
        for state in states:
            if number == 1:
                state.advisories.append(Advisory(1, header.slot, header.executor_index))
            elif number == 2:
                state.disputes.append(Dispute(1, challenge, (bytes(32),), False, True, (), (), 0))
    await check_retention(cluster, {3, 4})
    for state in states:
        state.disputes.clear()
    await cluster.run_rounds(1)
    await check_retention(cluster, {2, 3, 4})


@run_simulated
async def test_voided_pass_prevents_deletion_before_the_summaries_subtract_it():
    cluster = await Cluster(retention_rounds=2).start()
    cluster.replica.voided_counts[UNVERIFIED_ROUND] = 1
    replies = cluster.replica.round_replies
    for number in range(1, 7):
        await cluster.run_rounds(1)
        summary, *rest = replies[number]
        replies[number] = replace(summary, reexecuted_count=summary.contribution_count), *rest
        await cluster.finalize_rounds()
    await check_retention(cluster, {1, 3, 4})
