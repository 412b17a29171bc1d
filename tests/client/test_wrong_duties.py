"""One replica sends wrong duties, or an auditor computes one wrong result."""

import asyncio

import pytest
from msgspec.structs import replace

from roundledger.client.events import RequestFailed
from roundledger.client.execution.runner import ProgramRunner
from roundledger.protocol import orders
from roundledger.protocol.api.ownership import Takedowns
from roundledger.protocol.api.participation import SUBMIT_ORDER, Duties, OrderRequest
from roundledger.protocol.manifest import PolicyV2
from roundledger.protocol.takedowns import ChunkRange
from tests.client.scenarios import (
    build_decoder_recipe,
    create_cluster,
    start_auditors,
    wait_for_completion,
)
from tests.support.convictions import get_convictions

HOST_INDEXES = (0, 1, 2)
WRONG_DIGEST = b"\1" * 32


def run_with_wrong_replies(edit_reply, action=None):
    """Each host prefers another replica. All of them must fill every round."""
    cluster = create_cluster(
        recipe=build_decoder_recipe(), policy_type=PolicyV2, start_host_count=3, last_round=4
    )
    create_transport = cluster.network.create_transport

    class WrongReplies:
        def __init__(self, source_name):
            self._inner = create_transport(source_name)

        async def call(self, node_name, endpoint, request, *, timeout_ms):
            reply = await self._inner.call(node_name, endpoint, request, timeout_ms=timeout_ms)
            return edit_reply(reply) if node_name == "replica-0" else reply

    async def run_scenario():
        cluster.start_nodes()
        await asyncio.sleep(2)  # A replica that is not ready would lose its hosts.
        if action:
            order = cluster.keyed_run.owner_key.sign(cluster.run.run_id, orders.Order(1, action))
            await cluster.create_session("owner").call_replica(SUBMIT_ORDER, OrderRequest(order))
        cluster.network.create_transport = WrongReplies
        for index in HOST_INDEXES:
            cluster.start_participant(index)
        return await wait_for_completion(cluster)

    assert not get_convictions(cluster.loop.run(run_scenario()))
    rounds = cluster.observer.final_rounds
    assert [len(item.contributions) for item in rounds] == [len(HOST_INDEXES)] * 4


def test_replica_without_the_only_exclusion_costs_no_key_and_no_slot():
    def drop_exclusions(reply):
        if isinstance(reply, Duties):
            return replace(reply, exclusions_digest=None)
        return replace(reply, exclusions=()) if isinstance(reply, Takedowns) else reply

    dataset = build_decoder_recipe().dataset
    chunk_count = dataset.byte_count // dataset.chunk_bytes
    action = orders.ExcludeData((ChunkRange(0, chunk_count - 1),), chunk_count)
    run_with_wrong_replies(drop_exclusions, action)


@pytest.mark.parametrize("field_name", ["stripe_weights", "stripe_deltas"])
def test_wrong_digests_in_an_assignment_cost_no_slot(field_name):
    def edit_assignment(reply):
        if isinstance(reply, Duties) and reply.assignment and reply.assignment.round_number > 1:
            assignment = replace(reply.assignment, **{field_name: (WRONG_DIGEST,)})
            return replace(reply, assignment=assignment)
        return reply

    run_with_wrong_replies(edit_assignment)


def test_one_transient_error_convicts_no_auditor(monkeypatch):
    cluster = create_cluster(policy_type=PolicyV2, start_host_count=1, last_round=2)
    reexecute_header, audited_headers = ProgramRunner.reexecute_header, []

    async def miscompute_once(runner, header, weights, dataset):
        audited_headers.append(header)
        if len(audited_headers) == 1:
            header = replace(header, slot=replace(header.slot, host_index=9))
        return await reexecute_header(runner, header, weights, dataset)

    async def run_scenario():
        cluster.start_nodes()
        start_auditors(cluster)
        cluster.start_participant(0)
        return await wait_for_completion(cluster)

    monkeypatch.setattr(ProgramRunner, "reexecute_header", miscompute_once)
    assert not get_convictions(cluster.loop.run(run_scenario()))
    assert any("different results" in item.message for item in cluster.list_events(RequestFailed))
