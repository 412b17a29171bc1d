"""The calls of a gateway to its aggregator.

Uploads travel in batches, and so do their outcomes, which end at different times. An *outbox* holds
the outcomes until the gateway takes them.
"""

from contextvars import ContextVar

from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.stripes import StripeUpload, UploadReply
from roundledger.protocol.checksums import CheckedMessage
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import BulkMessage, Message, Unsigned
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.replies import ErrorReply
from roundledger.protocol.rpc import Endpoint
from roundledger.protocol.signatures import PublicKey
from roundledger.server.aggregator.ingest.payload_checks import PayloadCheck

OUTCOME_WAIT_MS = 1_000

# During an upload: these fields of its `ForwardedUpload`.
verified_digest: ContextVar[Digest | None] = ContextVar("verified_digest", default=None)
payload_check: ContextVar[PayloadCheck | None] = ContextVar("payload_check", default=None)
queue_delay_ms: ContextVar[int] = ContextVar("queue_delay_ms", default=0)


class KeysRequest(Message, frozen=True):
    # This many participants are skipped, in the order of their enrollment.
    known_count: Unsigned


class KeysReply(CheckedMessage, frozen=True):
    participant_count: Unsigned
    # Those whose credentials count.
    keys: tuple[tuple[ParticipantIndex, PublicKey], ...]


class ForwardedUpload(Message, frozen=True):
    number: Unsigned
    # See `caller_address`.
    address: str
    # Its payload is empty.
    upload: StripeUpload
    # From `hash_verification`, if the gateway has verified the header's signature.
    verified_digest: Digest | None
    payload_check: PayloadCheck | None
    # For how long it waited in the gateway, because the aggregator took no more.
    queue_delay_ms: Unsigned = 0


class UploadBatch(BulkMessage, frozen=True):
    outbox_id: Unsigned
    uploads: tuple[ForwardedUpload, ...]
    payloads: tuple[memoryview, ...]


class OutcomesRequest(CheckedMessage, frozen=True):
    outbox_id: Unsigned


class OutcomesReply(CheckedMessage, frozen=True):
    # Each with the number of its upload.
    replies: list[tuple[int, UploadReply]]
    errors: list[tuple[int, ErrorReply]]


GET_KEYS = Endpoint("gateway_keys", KeysRequest, KeysReply, "The active participants' keys.")
START_UPLOADS = Endpoint("gateway_uploads", UploadBatch, Empty, "Start handling clients' uploads.")
TAKE_OUTCOMES = Endpoint(
    "gateway_outcomes", OutcomesRequest, OutcomesReply, "Wait for the ends of started uploads."
)
