"""The owner's second signature of an order, which replicas require and never log.

The ledger is public, so without it any reader could submit the orders that a restore has lost.
"""

from typing import Annotated

import msgspec

from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import Order
from roundledger.protocol.signatures import (
    SIGNATURE_BYTES,
    Signature,
    Signed,
    SigningKey,
    Statement,
    verify_signature,
)

# Since release 0.3.0, an order's number is its time in microseconds. The earlier releases counted
# from 1 and signed no authorization, and their order files stay valid.
MIN_AUTHORIZED_NUMBER = 10**15


class OrderAuthorization(Statement, frozen=True):
    DOMAIN = "order-authorization"

    order: Order


class AuthorizedOrder(Signed[Order], frozen=True):
    # Release 0.3.0 appended the authorization. `normalize_order` separates it.
    signature: Annotated[
        bytes, msgspec.Meta(min_length=SIGNATURE_BYTES, max_length=2 * SIGNATURE_BYTES)
    ]
    # The owner's signature of the `OrderAuthorization`.
    authorization: Signature | None = None


def authorize_order(key: SigningKey, run_id: Digest, order: Order) -> AuthorizedOrder:
    authorization = key.sign(run_id, OrderAuthorization(order)).signature
    return AuthorizedOrder(order, key.sign(run_id, order).signature, authorization)


def normalize_order(
    order: Signed[Order], authorization: Signature | None = None
) -> AuthorizedOrder:
    """Return `order` with a plain signature. One from a ledger has no authorization."""
    if isinstance(order, AuthorizedOrder):
        authorization = order.authorization or authorization
    signature, suffix = order.signature[:SIGNATURE_BYTES], order.signature[SIGNATURE_BYTES:]
    return AuthorizedOrder(order.body, signature, authorization or suffix or None)


def verify_authorization(run: Run, order: AuthorizedOrder) -> None:
    if (number := order.body.sequence_number) < MIN_AUTHORIZED_NUMBER:
        return
    if order.authorization is None or len(order.authorization) != SIGNATURE_BYTES:
        raise VerificationError(
            f"order {number} lacks the owner's authorization, which a copy from a ledger never "
            "has; repeat the command that issued it"
        )
    signed = Signed(OrderAuthorization(order.body), order.authorization)
    verify_signature(run.run_id, signed, run.manifest.owner_key)
