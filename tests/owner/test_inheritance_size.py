"""A successor's files hold the largest inheritance that `hand-over` accepts."""

from roundledger.protocol.api.ownership import InheritedInvite
from roundledger.protocol.encoding import encode
from roundledger.protocol.enrollment import Invite, InviteHolder, Party, SignUpLink
from roundledger.protocol.inheritance import (
    MAX_INHERITANCE_BYTES,
    MAX_INHERITED_KEYS,
    Inherit,
    Inheritance,
)
from roundledger.protocol.orders import Order, Probation
from roundledger.protocol.signatures import Signed
from roundledger.server.config import NodeDirectory
from roundledger.storage.local_files import MAX_RECORD_FILE_BYTES
from tests.ledger.script import POLICY, build_cached_run

SIGNATURE, KEY, INVITE_ID = bytes(64), bytes(32), bytes(10)


def build_largest_invite(index):
    link = SignUpLink(
        expiry_seconds=2**40,
        is_auditor=True,
        is_host=True,
        link_id=INVITE_ID,
        min_index=2**20,
        party=Party(KEY, KEY),
        quota=2**20,
    )
    holder = InviteHolder(
        invite_id=INVITE_ID, link=Signed(link, SIGNATURE), participant_index=index, run_id=KEY
    )
    probation = Signed(Order(2**20, Probation(index, 100)), SIGNATURE)
    return InheritedInvite(Signed(Invite(holder, True, True, KEY), SIGNATURE), KEY, probation)


def test_invites_beyond_the_size_of_other_record_files_are_read(tmp_path):
    invite_bytes = len(encode(build_largest_invite(MAX_INHERITED_KEYS)))
    assert invite_bytes * MAX_INHERITED_KEYS < 0.75 * MAX_INHERITANCE_BYTES
    key_count = int(1.1 * MAX_RECORD_FILE_BYTES / invite_bytes)
    (tmp_path / "keys").mkdir()
    directory = NodeDirectory(tmp_path)
    directory.write_inherited_invites(list(map(build_largest_invite, range(key_count))))
    assert len(directory.read_inherited_invites()) == key_count


def test_orders_beyond_the_size_of_other_record_files_are_read(tmp_path):
    keyed_run = build_cached_run(POLICY)
    action = Inherit(Inheritance(run_ids=(KEY,) * 2**14))
    order = keyed_run.owner_key.sign(keyed_run.run.run_id, Order(1, action))
    orders = [order] * (MAX_RECORD_FILE_BYTES // len(encode(order)) + 1)
    NodeDirectory(tmp_path).write_initial_orders(orders)
    assert NodeDirectory(tmp_path).read_initial_orders(keyed_run.run) == orders
