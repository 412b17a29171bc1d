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

# `Order` cannot gain a field, so its number tells whether it needs an authorization. Earlier
# releases stay below the minimum, or add 1 to the ledger's last number.
MIN_AUTHORIZED_NUMBER = 10**15
AUTHORIZED_NUMBER_STEP = 1000


class OrderAuthorization(Statement, frozen=True):
    DOMAIN = "order-authorization"

    order: Order


class AuthorizedOrder(Signed[Order], frozen=True):
    """The order's signature, followed by that of its `OrderAuthorization` if it has one."""

    signature: Annotated[
        bytes, msgspec.Meta(min_length=SIGNATURE_BYTES, max_length=2 * SIGNATURE_BYTES)
    ]


def compute_authorized_number(after_number: int) -> int:
    """Return the next sequence number that needs an authorization."""
    step_count = after_number // AUTHORIZED_NUMBER_STEP + 1
    return max(MIN_AUTHORIZED_NUMBER, step_count * AUTHORIZED_NUMBER_STEP)


def authorize_order(key: SigningKey, run_id: Digest, order: Order) -> AuthorizedOrder:
    authorization = key.sign(run_id, OrderAuthorization(order)).signature
    return AuthorizedOrder(order, key.sign(run_id, order).signature + authorization)


def split_authorization(order: Signed[Order]) -> tuple[Signed[Order], Signature | None]:
    """Return `order` as the ledger holds it, and its authorization."""
    signature, authorization = order.signature[:SIGNATURE_BYTES], order.signature[SIGNATURE_BYTES:]
    return Signed(order.body, signature), authorization or None


def verify_authorization(run: Run, order: Order, authorization: Signature | None) -> None:
    number = order.sequence_number
    if compute_authorized_number(number - 1) != number:
        return
    if authorization is None or len(authorization) != SIGNATURE_BYTES:
        raise VerificationError(
            f"order {number} lacks the owner's authorization, which a copy from a ledger never "
            "has; repeat the command that issued it"
        )
    signed = Signed(OrderAuthorization(order), authorization)
    verify_signature(run.run_id, signed, run.manifest.owner_key)
