"""Verification of statements that a majority of a run's replicas signs."""

from collections.abc import Sequence

from roundledger.protocol.certificates import Cosigned
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run, compute_majority
from roundledger.protocol.node_set import KeyChange, verify_node_orders
from roundledger.protocol.orders import Order
from roundledger.protocol.signatures import Signed, StatementT, verify_signature


def verify_cosignatures(
    run: Run, cosigned: Cosigned[StatementT], key_replacements: Sequence[Signed[Order]]
) -> StatementT:
    replica_keys = verify_node_orders(run, key_replacements).replica_keys
    # Readers compare the lengths of these lists, so no other order may pad one.
    if not all(isinstance(order.body.action, KeyChange) for order in key_replacements):
        raise VerificationError(f"an order of the {cosigned.body.DOMAIN} replaces no replica's key")
    signer_keys = set()
    for cosignature in cosigned.cosignatures:
        index = cosignature.replica_index
        if index not in replica_keys or replica_keys[index] in signer_keys:
            raise VerificationError(f"cosigner replica_index={index} is unknown or repeated")
        signed = Signed(cosigned.body, cosignature.signature)
        verify_signature(run.run_id, signed, replica_keys[index])
        signer_keys.add(replica_keys[index])
    if len(signer_keys) < (majority := compute_majority(len(replica_keys))):
        raise VerificationError(
            f"the {cosigned.body.DOMAIN} has {len(signer_keys)} cosignatures and needs {majority}"
        )
    return cosigned.body
