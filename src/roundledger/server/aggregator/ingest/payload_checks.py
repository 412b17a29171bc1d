"""The check of an upload's payload, which a gateway can take off its aggregator's event loop."""

from roundledger.protocol.api.stripes import StripeUpload
from roundledger.protocol.encoding import Record, Unsigned
from roundledger.protocol.errors import VerificationError
from roundledger.server.aggregator.store.records import StoredObject, build_object
from roundledger.server.aggregator.store.verified import verify_update
from roundledger.server.aggregator.stripe import Stripe


class PayloadCheck(Record, frozen=True):
    """Identifies a record that has passed `verify_payload` in another process of this node."""

    stripe_index: Unsigned
    # It covers the header, the proof and the payload, and was computed before their check.
    checksum: bytes


def verify_payload(
    stripe: Stripe, upload: StripeUpload, passed_check: PayloadCheck | None = None
) -> StoredObject:
    header, proof, payload = upload.header, upload.proof, upload.payload
    if proof.leaf_count != stripe.recipe.stripe_count:
        raise VerificationError(
            f"proof has leaf_count={proof.leaf_count}, expected {stripe.recipe.stripe_count}"
        )
    if passed_check:
        stored = build_object(header.body.slot.round_number, header, payload, proof.siblings)
        if passed_check == PayloadCheck(stripe.index, stored.checksum):
            return stored
    stripe.update_codec.validate(payload, stripe.parameter_count, stripe.recipe.norm_cap)
    return verify_update(stripe, header, proof.siblings, payload)
