"""What a replica gives to, and takes from, a hand-over."""

from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from roundledger.protocol.api import ownership
from roundledger.protocol.api.participation import SUBMIT_ORDER, OrderRequest
from roundledger.protocol.api.reads import GET_PARTICIPANT, ParticipantRead
from roundledger.protocol.manifest import ParentLink
from roundledger.protocol.orders import Order, Pause, Probation, Revoke
from roundledger.protocol.replies import UnavailableError
from roundledger.server.node import NodeContext
from roundledger.server.replica.admission.succession import SuccessionService
from roundledger.server.replica.api import ownership as ownership_service
from tests.replica.cluster import ReplicaCluster
from tests.replica.services import ScriptedReplica, run_simulated


@pytest.mark.parametrize("has_owner_order", [False, True])
def test_inherited_probation_applies_at_enrollment(monkeypatch, has_owner_order):
    cluster = ReplicaCluster()
    sign_order = partial(cluster.keyed_run.owner_key.sign, cluster.run.run_id)
    invites = {
        index: Mock(probation_order=sign_order(Order(index, Probation(index, 10 * index))))
        for index in (1, 2)
    }
    context_type = partial(NodeContext, inherited_invites=invites)
    monkeypatch.setattr("tests.simulation.cluster.NodeContext", context_type)

    async def play_scenario():
        for name in cluster.replica_names:
            cluster.start_node(name)
        if has_owner_order:
            request = OrderRequest(sign_order(Order(3, Pause())))
            await cluster.session.call_replica(SUBMIT_ORDER, request)
        for index in range(3):
            await cluster.enroll_participant(index)
            reply = await cluster.session.call_replica(GET_PARTICIPANT, ParticipantRead(index))
            assert reply.probation_count == 10 * index
        assert len(cluster.state.orders) == 2 + has_owner_order

    cluster.loop.run(play_scenario())


@run_simulated
async def test_successor_without_its_invites_refuses_no_claim():
    replica = ScriptedReplica()
    parent = ParentLink(bytes(32), 1, bytes(32), 0)
    replica.state.manifest = replace(replica.state.manifest, parent=parent)
    service = SuccessionService(Mock(inherited_invites={}), replica, AsyncMock())
    claim = replica.keyed_run.sign_as(0, ownership.InviteClaim(0))
    with pytest.raises(UnavailableError, match=r"invites\.bin"):
        await service.claim_invite(ownership.ClaimRequest(claim))


@run_simulated
async def test_orders_are_listed_in_bounded_pages_after_a_barrier():
    replica = ScriptedReplica()
    service = ownership_service.OwnershipService(replica)
    for action in (Pause(), Revoke(tuple(range(1000, 30_000))), Pause()):
        replica.apply_order(action)
    for after_number, expected_numbers in [(0, [1, 2]), (1, [2]), (2, [3]), (3, [])]:
        reply = await service.list_orders(ownership.OrdersRead(after_number))
        assert [order.body.sequence_number for order in reply.orders] == expected_numbers
    assert replica.synchronize.await_count == 4
