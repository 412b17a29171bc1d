"""An error that follows a wait carries the position of the state that it was judged in."""

import asyncio

import pytest

from roundledger.protocol.api import reads
from roundledger.protocol.replies import NotFoundError
from tests.replica.cluster import ReplicaCluster


def test_missing_inclusion_proof_keeps_its_pinned_epoch_across_a_rollback(monkeypatch):
    monkeypatch.setattr("roundledger.server.replica.state.final_rounds.CACHED_ROUND_COUNT", 1)
    cluster = ReplicaCluster()

    async def run_scenario():
        await cluster.finalize_rounds(2)
        await cluster.commit_round()
        await asyncio.sleep(0.1)
        name = cluster.list_follower_names()[0]
        # Round 1 then has a cached certificate, but its headers must be read from the disk.
        for round_number in (1, 2):
            request = reads.CertificateRead(round_number)
            await cluster.call_node(name, reads.GET_CERTIFICATE, request)
        process = cluster.processes[name]
        delay_ms, process.thread_delay_ms = process.thread_delay_ms, (1_000, 1_000)
        request = reads.InclusionRead(1, 99, epoch=0)
        read = asyncio.create_task(cluster.call_node(name, reads.GET_INCLUSION_PROOF, request))
        await asyncio.sleep(0.01)
        process.thread_delay_ms = delay_ms
        await cluster.convict_participant(0)
        with pytest.raises(NotFoundError) as error:
            await read
        assert cluster.nodes[name].state.epoch == 1
        assert error.value.position.epoch == 0

    cluster.run_scenario(run_scenario)
