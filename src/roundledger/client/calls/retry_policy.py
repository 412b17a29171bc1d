"""What each error of each endpoint means for a call."""

from dataclasses import dataclass
from enum import Enum, auto
from typing import Any

from roundledger.protocol.api.stripes import GET_DELTA, GET_SUM, GET_UPDATES, UPLOAD_STRIPE
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import (
    InProgressError,
    InvalidRequestError,
    NotFoundError,
    QueuedError,
    RequestError,
    UnavailableError,
)
from roundledger.protocol.rpc import Endpoint


class Reaction(Enum):
    # The node will serve the request later, so this is no failure.
    WAIT = auto()
    # Suspect the node, and try again.
    RETRY = auto()
    # The same, until `refusal_count` nodes have refused.
    CONFIRM = auto()
    # Another member of the group may hold the object.
    SEARCH = auto()
    RAISE = auto()


@dataclass(frozen=True)
class RetryPolicy:
    # An object is missing once every node was asked, and this share of them, or at least one, lacks
    # it. None: one node's `not_found` is final.
    missing_fraction: float | None = None
    # Whether a reply that arrives more slowly than earlier ones is also requested elsewhere.
    hedges_slow_transfers: bool = True
    # One node may hold a wrong value, so these are final only from `refusal_count` nodes, or all.
    refusal_types: tuple[type[RequestError], ...] = ()
    refusal_count: int = 0
    # Its latency stands in until the endpoint has one of its own.
    similar_endpoint_name: str = ""

    def classify_error(self, error: Exception) -> Reaction:
        if isinstance(error, InProgressError | QueuedError):
            return Reaction.WAIT
        if isinstance(error, self.refusal_types):
            return Reaction.CONFIRM
        if isinstance(error, NotFoundError) and self.missing_fraction is not None:
            return Reaction.SEARCH
        if isinstance(error, UnavailableError | VerificationError):
            return Reaction.RETRY
        return Reaction.RAISE


_MESSAGE_POLICY = RetryPolicy()
# Buffers hide an upload's progress, and a link that is slow for a delta is no faster for an update.
_UPLOAD_POLICY = RetryPolicy(
    refusal_types=(InvalidRequestError,), refusal_count=2, similar_endpoint_name=GET_DELTA.name
)
_ROUND_OBJECT_POLICY = RetryPolicy(missing_fraction=0)
# A node slows these down on purpose when its link is full, so a second copy would only add load.
_BULK_OBJECT_POLICY = RetryPolicy(missing_fraction=0, hedges_slow_transfers=False)
# A reader takes the absence of these for proof that the round was pruned.
_PRUNABLE_OBJECT_POLICY = RetryPolicy(missing_fraction=1 / 2, hedges_slow_transfers=False)


def get_retry_policy(endpoint: Endpoint[Any, Any]) -> RetryPolicy:
    if not (endpoint.route and endpoint.route.immutable):
        return _UPLOAD_POLICY if endpoint is UPLOAD_STRIPE else _MESSAGE_POLICY
    if endpoint in (GET_SUM, GET_UPDATES):
        return _PRUNABLE_OBJECT_POLICY
    return _ROUND_OBJECT_POLICY if endpoint.route.is_round_traffic else _BULK_OBJECT_POLICY
