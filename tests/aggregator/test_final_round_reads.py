"""One replica's wrong history must not reach an aggregator's cache."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.protocol.api.reads import CertificateReply, RoundReply, RoundsReply
from roundledger.protocol.api.stripes import GET_UPDATES, UpdatesRead
from roundledger.protocol.manifest import AuditPolicy, PolicyV2
from tests.aggregator.test_wrong_values import corrupt_next_message
from tests.client.scenarios import create_cluster, wait_for_completion


def remove_contribution(summary):
    count = summary.commit.contribution_count - 1
    return replace(summary, commit=replace(summary.commit, contribution_count=count))


@pytest.mark.parametrize("reply_type", [RoundReply, RoundsReply])
def test_an_earlier_final_round_needs_two_replicas(reply_type):
    cluster = create_cluster(start_host_count=2, last_round=3)

    def corrupt_reply(reply):
        if reply_type is RoundsReply:
            return replace(reply, rounds=tuple(map(remove_contribution, reply.rounds)))
        return replace(reply, summary=remove_contribution(reply.summary), headers=reply.headers[1:])

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        cluster.start_participant(1)
        await wait_for_completion(cluster)
        ledger = cluster.nodes["aggregator-0"].ledger
        await ledger.synchronize()
        expected = (await ledger.fetch_round(1)).commit
        ledger.forget_round(1)
        corrupt_next_message(cluster, reply_type, corrupt_reply)
        if reply_type is RoundReply:
            await ledger.fetch_round(1)
        assert await ledger.fetch_commit(1) == expected
        assert not cluster.network.message_editors

    cluster.loop.run(run_scenario())


def test_one_wrong_reexecuted_count_prunes_no_update():
    audit = AuditPolicy(sample_ppm=1, screen_count=0, coverage_rounds=8)
    cluster = create_cluster(policy_type=PolicyV2, start_host_count=4, last_round=3, audit=audit)
    cluster.aggregator_settings = replace(cluster.aggregator_settings, retention_rounds=2)

    def claim_full_reexecution(reply):
        finalization = reply.certificate.finalization
        assert finalization.reexecuted_count < finalization.contribution_count
        finalization = replace(finalization, reexecuted_count=finalization.contribution_count)
        return replace(reply, certificate=replace(reply.certificate, finalization=finalization))

    async def run_scenario():
        corrupt_next_message(cluster, CertificateReply, claim_full_reexecution)
        cluster.start_nodes()
        for index in range(4):
            cluster.start_participant(index)
        await wait_for_completion(cluster)
        await asyncio.sleep(10)
        assert not cluster.network.message_editors
        commit = cluster.observer.final_rounds[0].commit
        request = UpdatesRead(0, 1, commit.results[0].aggregate)
        transport = cluster.network.create_transport("reader")
        for name in cluster.run.manifest.list_group_names(0):
            await transport.call(name, GET_UPDATES, request, timeout_ms=10_000)

    cluster.loop.run(run_scenario())


@pytest.mark.parametrize("silent_index", range(3))
def test_a_silent_replica_does_not_delay_each_read(silent_index):
    cluster = create_cluster(start_host_count=1, last_round=3)

    async def run_scenario():
        cluster.start_nodes()
        cluster.start_participant(0)
        await wait_for_completion(cluster)
        ledger = cluster.nodes["aggregator-0"].ledger
        cluster.processes[f"replica-{silent_index}"].pause()
        await asyncio.sleep(10)
        start_seconds = cluster.loop.time()
        for _ in range(10):
            ledger.forget_round(1)
            await ledger.fetch_round(1)
        assert cluster.loop.time() - start_seconds < 1

    cluster.loop.run(run_scenario())
