"""`reinstate` has its effect, or fails, for an inherited key that has not followed yet."""

import pytest

from roundledger.cli import participant_orders
from roundledger.ledger.order_effects import needs_entry
from roundledger.ledger.state import RejectedCommandError
from roundledger.owner.directory import RunDirectory
from roundledger.owner.succession.inheritance import InheritedParticipant, write_inheritance
from roundledger.protocol import orders
from roundledger.protocol.enrollment import Invite, build_invite_id, format_invite_id
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.inheritance import AncestorKey, Inherit, Inheritance
from tests.ledger.test_related_runs import RunScript
from tests.support.commands import create_small_run

INDEX, EXCLUDED_INDEX = 50, 51


class Successor:
    """The commands read a real run directory, and their orders go to a scripted ledger."""

    def __init__(self, path):
        owner = create_small_run(path, replica_count=1)
        self.path, self.script, public_key = path, RunScript(), owner.key.public_key
        self.invite_id = build_invite_id(public_key, bytes(8))
        keys = AncestorKey(INDEX, self.invite_id), AncestorKey(EXCLUDED_INDEX, None)
        participant = InheritedParticipant(Invite(INDEX, True, False, public_key), public_key, 0)
        action = Inherit(Inheritance(keys=keys))
        write_inheritance(RunDirectory(path), owner.run, owner.key, [participant], [action])
        self.script.apply_order(action)
        self.names = {"index": str(INDEX), "id": format_invite_id(self.invite_id)}

    def submit_action(self, action):
        script = self.script
        order = orders.Order(len(script.state.orders) + 100, action)
        needs_entry(script.state, script.keyed_run.owner_key.sign(script.state.run_id, order))
        script.apply_order(action)

    def is_revoked(self):
        state = self.script.state
        return INDEX in state.revocations or self.invite_id in state.revoked_invites


@pytest.fixture
def successor(tmp_path, monkeypatch):
    successor = Successor(tmp_path)
    monkeypatch.setattr(
        participant_orders, "issue_order", lambda _, action, *__: successor.submit_action(action)
    )
    return successor


def test_reinstatement_undoes_a_revocation_under_either_name(successor):
    for first in successor.names.values():
        for second in successor.names.values():
            participant_orders.revoke_participants(successor.path, [first])
            assert successor.is_revoked()
            participant_orders.reinstate_participants(successor.path, [second])
            assert not successor.is_revoked()


def test_replicas_refuse_a_reinstatement_that_leaves_the_key_revoked(successor):
    selection = orders.InviteSelection(invite_ids=(successor.invite_id,))
    for revocation, reinstatement in (
        (orders.RevokeInvites(selection), orders.Reinstate((INDEX,))),
        (orders.Revoke((INDEX,)), orders.ReinstateInvites(selection)),
    ):
        successor.submit_action(revocation)
        with pytest.raises(RejectedCommandError, match="stays revoked"):
            successor.submit_action(reinstatement)
        participant_orders.reinstate_participants(successor.path, [str(INDEX)])
        assert not successor.is_revoked()


def test_key_that_the_run_has_not_inherited_cannot_be_reinstated(successor):
    with pytest.raises(ConfigurationError, match="has not inherited it"):
        participant_orders.reinstate_participants(successor.path, [str(EXCLUDED_INDEX)])
