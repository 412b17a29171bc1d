"""Which referees a node accepts, and what a malformed order or entry does to it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from roundledger.protocol.api import nodes
from roundledger.protocol.orders import AddReferee, Order, RemoveReferee
from roundledger.server.membership import Membership, omit_referees
from tests.replica.cluster import simulate
from tests.simulation.loop import wait_until


def create_membership():
    peer_keys = {"replica-0": b"a", "referee-0": b"b", "referee-1": b"c"}
    caller_keys, node_urls = omit_referees(peer_keys), dict.fromkeys(peer_keys, "url")
    identity = SimpleNamespace(peer_keys=peer_keys)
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
