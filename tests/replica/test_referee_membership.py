"""Which referees a node accepts, and what a malformed order or entry does to it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from roundledger.protocol.api import nodes, participation
from roundledger.protocol.entries import RecordLateLoss
from roundledger.protocol.orders import AddReferee, Order, RemoveReferee
from roundledger.protocol.replies import InvalidRequestError
from roundledger.server.membership import Membership, omit_referees
from tests.replica.cluster import simulate
from tests.simulation.loop import wait_until


def create_membership():
    peer_keys = {"replica-0": b"a", "referee-0": b"b", "referee-1": b"c"}
    caller_keys, node_urls = omit_referees(peer_keys), dict.fromkeys(peer_keys, "url")
    identity = SimpleNamespace(peer_keys=peer_keys, key_generation=0)
    return Membership(node_urls, identity, caller_keys, Mock(), Mock(), ()), caller_keys, node_urls


def build_state(*actions):
    orders = [SimpleNamespace(body=Order(1, action)) for action in actions]
    return SimpleNamespace(orders=orders)


def test_referees_are_accepted_only_by_a_current_state():
    membership, caller_keys, _ = create_membership()
    membership.apply_orders(build_state())
    assert list(caller_keys) == ["replica-0"]
    membership.admit_referees(build_state(RemoveReferee(0)))
    assert list(caller_keys) == ["replica-0", "referee-1"]
    membership.admit_referees(build_state(RemoveReferee(0), RemoveReferee(1)))
    assert list(caller_keys) == ["replica-0"]


@pytest.mark.parametrize(
    "changes",
    [{}, {"url": "nonsense"}, {"peer_address": "127.0.0.1:65537"}, {"referee_index": 0}],
)
def test_malformed_or_removed_referee_is_not_added(changes):
    membership, caller_keys, node_urls = create_membership()
    fields = {
        "referee_index": 2,
        "url": "http://127.0.0.1:1",
        "peer_address": "127.0.0.1:2",
        "certificate_pem": "no certificate",
    }
    addition = AddReferee(**fields | changes)
    membership.admit_referees(build_state(RemoveReferee(0), addition, RemoveReferee(1)))
    assert list(caller_keys) == list(node_urls) == ["replica-0"]


@simulate()
async def test_restarted_replica_publishes_its_state_only_once_it_has_caught_up(cluster):
    name, log_index = cluster.list_follower_names()[0], cluster.state.log_index
    cluster.kill_process(name)
    cluster.start_node(name)
    published_indexes = []
    listeners = cluster.nodes[name]._context.ledger_listeners
    listeners.append(lambda state: published_indexes.append(state.log_index))
    await wait_until(lambda: published_indexes)
    assert published_indexes[0] > log_index


@simulate()
async def test_follower_reports_an_undecodable_entry_and_keeps_running(cluster):
    aggregator, is_undecodable = cluster.aggregators[0], True
    for node in cluster.nodes.values():

        async def follow_ledger(request, handler=node._feed.follow_ledger):
            reply = await handler(request)
            return replace(reply, entries=(b"\xc1",), checksum=0) if is_undecodable else reply

        node.service.bind(nodes.FOLLOW_LEDGER, follow_ledger)
    await asyncio.sleep(1)
    assert [item.code for item in aggregator.problems.list_problems()] == ["ledger_unreadable"]
    is_undecodable = False
    await cluster.finalize_rounds(1)
    await wait_until(lambda: not aggregator.problems.list_problems())


@simulate()
async def test_lagging_follower_forwards_no_proposal_of_a_removed_referee(cluster):
    name, leader_name = cluster.list_follower_names()[0], cluster.get_leader_name()
    await cluster.finalize_rounds(1)
    for node in cluster.nodes.values():
        node._context.node_urls["referee-1"] = "http://referee-1.invalid"
    cluster.network.block([leader_name], [name])
    order = cluster.build_order_request(1, RemoveReferee(0))
    await cluster.session.call([leader_name], participation.SUBMIT_ORDER, order)
    cluster.network.heal()
    assert not cluster.nodes[name].state.orders
    command = RecordLateLoss(1, cluster.state.final_commit.seal_index, 123)
    transport = cluster.network.create_transport("referee-0")
    with pytest.raises(InvalidRequestError, match="has removed referee-0"):
        await transport.call(name, nodes.PROPOSE, nodes.ProposeRequest(command), timeout_ms=5_000)
