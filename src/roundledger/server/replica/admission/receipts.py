"""Signs the receipts with which applicants return to a queue after their link's expiry."""

from collections.abc import Sequence

from roundledger.ledger.certification import list_key_replacements
from roundledger.ledger.state import LedgerState
from roundledger.protocol.applications import Receipt, SignedReceipt
from roundledger.protocol.orders import Order, ReplaceReplicaKey
from roundledger.protocol.signatures import Signed, SigningKey


class ReceiptSigner:
    def __init__(self, keys: Sequence[SigningKey], replica_index: int, state: LedgerState) -> None:
        self._keys = {key.public_key: key for key in keys}
        self._replica_index = replica_index
        self._state = state

    def sign_receipt(self, invite_id: bytes) -> SignedReceipt | None:
        """Return None unless this replica votes, and holds the key that the ledger names."""
        state, index = self._state, self._replica_index
        if (key := self._keys.get(state.nodes.replica_keys.get(index, b""))) is None:
            return None
        key_orders: tuple[Signed[Order], ...] = ()
        for order in list_key_replacements(state):
            if not isinstance(action := order.body.action, ReplaceReplicaKey):
                key_orders = (order,)  # It lists all voters with their keys.
            elif action.replica_index == index:
                earlier = (i for i in key_orders if not isinstance(i.body.action, type(action)))
                key_orders = (*earlier, order)
        signature = key.sign(state.run_id, Receipt(invite_id=invite_id)).signature
        return SignedReceipt(index, signature, key_orders)
