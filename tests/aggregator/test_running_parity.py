"""A round's parity is built while its updates are summed."""

import asyncio

import pytest

from roundledger.server.aggregator.store.running_parity import RunningParity, xor_payloads
from roundledger.server.aggregator.store.stripe_store import StripeStore
from tests.aggregator.cluster import Cluster, create_archive, run_simulated
from tests.simulation.loop import wait_until


@pytest.mark.parametrize("is_changed", [False, True])
@run_simulated
async def test_a_parity_needs_no_read_unless_it_changed_in_memory(is_changed, monkeypatch):
    read_commits, iterate_payloads = [], StripeStore.iterate_payloads

    def record_read(store, commit):
        read_commits.append(commit)
        return iterate_payloads(store, commit)

    cluster = await Cluster(archive=create_archive(), keep_backups=False).start()
    round_ = cluster.replica.open_round()
    for host_index in range(3):
        await cluster.submit_uploads(cluster.build_uploads(host_index))
    await wait_until(lambda: round_.contribution_count == 3)
    expected = bytearray(cluster.nodes[0].members[0].stripe.payload_bytes)
    xor_payloads(expected, (payloads[0] for payloads in cluster.payloads.values()))
    # This update is summed, and subtracted again because the ledger never accepts it.
    cluster.replica.is_accepting = False
    await cluster.submit_uploads(cluster.build_uploads(3))
    await asyncio.sleep(1)
    await cluster.close_round(vote_count=3)
    await asyncio.sleep(5)
    stores = [node.members[0].store for node in cluster.nodes.values()]
    stores[0].parities.list_values()[0].find_data()[0] ^= is_changed
    monkeypatch.setattr(StripeStore, "iterate_payloads", record_read)
    await cluster.finalize_rounds()
    await cluster.wait_until_archived()
    assert [await store.history.find_parity(1) for store in stores] == [expected] * 3
    assert len(read_commits) == is_changed


def test_a_change_between_two_batches_is_detected():
    parity = RunningParity(4)
    parity.find_data()[0] ^= 1
    parity.toggle_payloads([b"abcd"])
    assert parity.find_data() is None
