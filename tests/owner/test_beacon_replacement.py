"""The order for a new beacon chain waits until a majority of the voters has stored it."""

import asyncio
from functools import partial
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from roundledger.owner.servers import beacons
from roundledger.protocol.api.servers import DeliveryReply
from roundledger.protocol.beacon import build_beacon_chain
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.nodes import NodeId, RemoveNode
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import NodeRole, Service
from roundledger.server.constants import Constants
from roundledger.server.replica.api.beacon_delivery import BeaconDeliveryService
from tests.support.commands import create_small_run
from tests.support.runs import build_test_run, derive_key


@pytest.mark.parametrize(
    ("answering_indexes", "is_ordered"),
    [((0, 1, 2), True), ((0, None, 2), True), ((0, None, None), False), ((0, 0, 0), False)],
)
def test_order_needs_a_majority_of_distinct_replicas(
    tmp_path, monkeypatch, answering_indexes, is_ordered
):
    async def deliver_chain(name, endpoint, request, timeout_ms):
        if (index := answering_indexes[int(name[-1])]) is None:
            raise UnavailableError("it is down")
        return DeliveryReply(index)

    owner = create_small_run(tmp_path)
    chain = build_beacon_chain(bytes(32), 1)
    monkeypatch.setattr("roundledger.owner.servers.credentials.build_beacon_chain", lambda _: chain)
    monkeypatch.setattr(beacons, "fetch_orders", AsyncMock(return_value=[]))
    monkeypatch.setattr(beacons, "issue_actions", issue_actions := AsyncMock())
    session = SimpleNamespace(transport=SimpleNamespace(call=deliver_chain))
    if is_ordered:
        names = asyncio.run(beacons.replace_exposed_beacon(session, owner))
        assert len(names) == answering_indexes.count(None)
    else:
        with pytest.raises(UnavailableError, match="repeat the command"):
            asyncio.run(beacons.replace_exposed_beacon(session, owner))
    assert issue_actions.called == is_ordered


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_replica_that_is_removed_during_the_delivery_lacks_the_active_chain(
    tmp_path, monkeypatch, is_interrupted
):
    owner, applied, delivered = create_small_run(tmp_path), [], []
    removal = RemoveNode(NodeId(index=2, role=NodeRole.REPLICA))

    async def deliver_chain(name, endpoint, request, timeout_ms):
        if name == "replica-2" and not applied:
            delivered.append(request.delivery.body.chain.commitment)
            applied.append(owner.sign_order(removal))
        return DeliveryReply(int(name[-1]))

    async def issue_actions(session, owner, actions):
        applied.extend(map(owner.sign_order, actions))
        if is_interrupted and len(applied) == 2:
            raise UnavailableError("the reply is lost")

    build_chain = partial(build_beacon_chain, segment_count=1)
    monkeypatch.setattr("roundledger.owner.servers.credentials.build_beacon_chain", build_chain)
    monkeypatch.setattr(beacons, "fetch_orders", AsyncMock(side_effect=lambda *_: [*applied]))
    monkeypatch.setattr(beacons, "issue_actions", issue_actions)
    session = SimpleNamespace(transport=SimpleNamespace(call=deliver_chain))
    if is_interrupted:
        with pytest.raises(UnavailableError):
            asyncio.run(beacons.replace_exposed_beacon(session, owner))
    asyncio.run(beacons.replace_exposed_beacon(session, owner))
    assert delivered and applied[-1].body.action.commitment not in delivered
    asyncio.run(beacons.replace_exposed_beacon(session, owner))
    assert len(applied) == 3


def test_replica_uses_only_a_durable_chain_that_the_owner_has_signed():
    keyed_run, stored, chains = build_test_run(), [], []
    context = SimpleNamespace(run=keyed_run.run, node_index=1, constants=Constants())
    context.constants.add_values(beacons=chains)
    service = Service(lambda: None)
    BeaconDeliveryService(context, chains, stored.append).bind_endpoints(service)
    delivery = beacons.BeaconDelivery(chain=build_beacon_chain(bytes(32), 1))

    def deliver_chain(key):
        request = beacons.DeliveryRequest(key.sign(keyed_run.run.run_id, delivery))
        return asyncio.run(service.bindings[beacons.DELIVER_BEACON.name].handler(request))

    with pytest.raises(VerificationError):
        deliver_chain(derive_key("replica", 0))
    assert not stored and not chains
    for _ in range(2):
        assert deliver_chain(keyed_run.owner_key) == DeliveryReply(1)
    assert chains == stored[:1] == [delivery.chain]
    context.constants.verify_values()
