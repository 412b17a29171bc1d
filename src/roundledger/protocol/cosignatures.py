"""Verification of statements that a majority of a run's replicas signs."""

from collections.abc import Sequence

from roundledger.protocol.certificates import Cosigned
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run, compute_majority
from roundledger.protocol.orders import Order, ReplaceReplicaKey
from roundledger.protocol.signatures import PublicKey, Signed, StatementT, verify_signature


def _derive_replica_keys(run: Run, key_replacements: Sequence[Signed[Order]]) -> list[PublicKey]:
    replica_keys = list(run.manifest.replica_keys)
    sequence_number = 0
    for signed_order in key_replacements:
        order = verify_signature(run.run_id, signed_order, run.manifest.owner_key)
        action = order.action
        if not isinstance(action, ReplaceReplicaKey) or action.replica_index >= len(replica_keys):
            raise VerificationError(f"order {order.sequence_number} replaces no replica's key")
        if order.sequence_number <= sequence_number:
            raise VerificationError("the certificate's key replacements are out of sequence")
        sequence_number = order.sequence_number
        replica_keys[action.replica_index] = action.public_key
    return replica_keys


def verify_cosignatures(
    run: Run, cosigned: Cosigned[StatementT], key_replacements: Sequence[Signed[Order]]
) -> StatementT:
    replica_keys = _derive_replica_keys(run, key_replacements)
    signer_keys = set()
    for cosignature in cosigned.cosignatures:
        index = cosignature.replica_index
        if index >= len(replica_keys) or replica_keys[index] in signer_keys:
            raise VerificationError(f"cosigner replica_index={index} is unknown or repeated")
        signed = Signed(cosigned.body, cosignature.signature)
        verify_signature(run.run_id, signed, replica_keys[index])
        signer_keys.add(replica_keys[index])
    if len(signer_keys) < (majority := compute_majority(len(replica_keys))):
        raise VerificationError(
            f"the {cosigned.body.DOMAIN} has {len(signer_keys)} cosignatures and needs {majority}"
        )
    return cosigned.body
