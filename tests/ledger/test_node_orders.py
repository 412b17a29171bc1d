"""The orders that add and remove nodes, in the ledger and in cosigned statements."""

from random import Random

import pytest

from roundledger.harness.checker.nodes import build_initial_nodes, change_nodes
from roundledger.ledger.state import create_state
from roundledger.ledger.transition import apply_entry
from roundledger.protocol.certificates import Cosignature, Cosigned
from roundledger.protocol.cosignatures import verify_cosignatures
from roundledger.protocol.encoding import encode
from roundledger.protocol.entries import ActivateRevision, ApplyOrder, Entry
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Policy, PolicyV2
from roundledger.protocol.node_set import merge_node_orders
from roundledger.protocol.orders import Order, Pause, ReplaceReplicaKey
from tests.support.nodes import build_addition, build_removal, build_voter_change
from tests.support.runs import build_test_run, derive_key

OTHER_KEY = derive_key("other").public_key


class Ledger:
    def __init__(self, policy=PolicyV2()):  # noqa: B008 (frozen)
        self.keyed_run = build_test_run(policy)
        self.run, self.state = self.keyed_run.run, create_state(self.keyed_run.run)
        apply_entry(self.state, encode(Entry(0, ActivateRevision(2))))

    def apply_action(self, action):
        """Return the rejection, if any."""
        order = self.keyed_run.owner_key.sign(self.run.run_id, Order(self.state.log_index, action))
        return apply_entry(self.state, encode(Entry(0, ApplyOrder(order)))).rejection


@pytest.fixture
def ledger():
    """Replica 3 has replaced replica 0, and replica 4 is a learner."""
    ledger = Ledger()
    for action in (
        build_addition("replica-3"),
        build_addition("replica-4"),
        build_addition("aggregator-3"),
        build_voter_change(0, 1, 2, 3),
        build_voter_change(1, 2, 3),
        build_removal("replica-0"),
    ):
        assert ledger.apply_action(action) is None
    return ledger


@pytest.mark.parametrize(
    ("action", "expected_text"),
    [
        (build_addition("replica-0"), "already had"),
        (build_addition("aggregator-3"), "already had"),
        (build_addition("referee-1"), "add-referee"),
        (build_removal("replica-0"), "has no replica"),
        (build_removal("replica-3"), "still votes"),
        (build_removal("aggregator-0"), "still holds stripes"),
        (build_voter_change(1, 2, 3), "one more or one fewer"),
        (build_voter_change(1, 2, 4), "one more or one fewer"),
        (build_voter_change(2, 1), "one more or one fewer"),
        (build_voter_change(0, 1, 2, 3), "yet to vote"),
        (build_voter_change(1, 2, 3, 5), "yet to vote"),
        (ReplaceReplicaKey(4, OTHER_KEY), "no replica_index=4"),
    ],
)
def test_invalid_change_is_rejected(ledger, action, expected_text):
    nodes = ledger.state.nodes
    assert expected_text in ledger.apply_action(action)
    assert ledger.state.nodes == nodes


def test_change_does_not_restore_a_replaced_key(ledger):
    assert ledger.apply_action(ReplaceReplicaKey(1, OTHER_KEY)) is None
    assert "present keys" in ledger.apply_action(build_voter_change(1, 2, 3, 4))


def test_version_1_run_keeps_its_nodes():
    assert "version 1" in Ledger(Policy()).apply_action(build_addition("replica-3"))


def test_checker_agrees_with_the_ledger_on_random_orders():
    for random in map(Random, range(20)):
        ledger = Ledger()
        terms = build_initial_nodes(ledger.run.manifest)
        for _ in range(60):
            name = random.choice([f"replica-{random.randrange(7)}", "aggregator-3"])
            indexes = sorted(terms.voter_keys.keys() ^ {random.randrange(7)}) or [0]
            action = random.choice(
                [build_addition(name), build_removal(name), build_voter_change(*indexes)]
            )
            changed = change_nodes(terms, action)
            assert (changed is None) == bool(ledger.apply_action(action))
            terms = changed or terms
            assert terms.voter_keys == ledger.state.nodes.replica_keys


def test_statement_needs_a_majority_of_the_voters_that_its_orders_name(ledger):
    *additions, grown, shrunk, _ = ledger.state.nodes.orders

    def verify_signers(indexes, orders):
        body, run = Order(1, Pause()), ledger.run
        signatures = (derive_key("replica", i).sign(run.run_id, body).signature for i in indexes)
        cosigned = Cosigned(body, tuple(map(Cosignature, indexes, signatures)))
        return verify_cosignatures(run, cosigned, orders)

    assert verify_signers([0, 1], [])
    assert verify_signers([0, 1, 3], [grown])
    assert verify_signers([1, 3], [grown, shrunk])
    for indexes, orders in (
        ([1, 3], []),
        ([1, 3], [grown]),
        ([0, 1], [grown, shrunk]),
        ([1], [shrunk]),
        ([0, 1, 3], [shrunk, grown]),
        ([0, 1], additions),
    ):
        with pytest.raises(VerificationError):
            verify_signers(indexes, orders)


def test_merged_orders_need_the_signature_of_the_owner(ledger):
    initial, final = create_state(ledger.run).nodes, ledger.state.nodes
    partial = merge_node_orders(ledger.run, initial, final.orders[3:])
    assert merge_node_orders(ledger.run, partial, final.orders[:4]) == final
    assert final.list_names("replica") == ["replica-1", "replica-2", "replica-3", "replica-4"]
    forged = derive_key("other").sign(ledger.run.run_id, Order(99, build_removal("replica-4")))
    with pytest.raises(VerificationError):
        merge_node_orders(ledger.run, final, [forged])
