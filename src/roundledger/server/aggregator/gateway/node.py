"""Takes TLS, HTTP and the checks of uploads off an aggregator's event loop. It has no ledger.

See journal/aggregator-gateways.md.
"""

import asyncio
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import count
from random import Random
from typing import Any, NamedTuple, NoReturn

from msgspec.structs import replace

from roundledger.concurrency import get_monotonic_ms, run_concurrently
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, StripeUpload, UploadReply
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import MAX_INTEGER, MEBIBYTE
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import ErrorReply, RequestError, UnavailableError, build_error
from roundledger.protocol.rpc import Endpoint, Transport, caller_address, is_request_abandoned
from roundledger.protocol.signatures import PublicKey, hash_verification, verify_signature
from roundledger.server.aggregator.gateway import endpoints
from roundledger.server.aggregator.ingest.payload_checks import PayloadCheck, verify_payload
from roundledger.server.aggregator.settings import AggregatorSettings
from roundledger.server.aggregator.stripe import Stripe
from roundledger.server.gateway.base import Gateway
from roundledger.server.shared_calls import SharedCalls

# The aggregator verifies the signatures of newer keys itself.
KEY_INTERVAL_MS = 1_000
# After this many intervals, all keys are replaced, which drops the convicted and revoked ones.
FULL_KEY_PERIOD = 30
# A call costs the aggregator about as much as an upload, so calls wait for more.
KEYS_PER_CALL_INTERVAL_MS = 300
MAX_CALL_INTERVAL_MS = 20
MAX_BATCH_COUNT = 48
MAX_BATCH_BYTES = 4 * MEBIBYTE
MAX_CONCURRENT_BATCHES = 2

_ABANDONED = ErrorReply(UnavailableError.code, "the client has closed its connection")
_Outcome = asyncio.Future[UploadReply | ErrorReply]


class _QueuedUpload(NamedTuple):
    forwarded: endpoints.ForwardedUpload
    payload: memoryview
    outcome: _Outcome
    arrival_ms: int
    is_abandoned: Callable[[], bool]


class AggregatorGateway(Gateway):
    def __init__(
        self,
        run: Run,
        random: Random,
        transport: Transport,
        aggregator_name: str,
        request_limits: dict[str, int],
    ) -> None:
        super().__init__(transport, aggregator_name, request_limits)
        self._run_id = run.run_id
        indexes, settings = range(run.manifest.recipe.stripe_count), AggregatorSettings()
        self._stripes = {index: Stripe(run.manifest, settings, index, 1) for index in indexes}
        self._random = random
        self._keys: dict[ParticipantIndex, PublicKey] = {}
        self._known_count = 0
        self._key_refreshes: SharedCalls[None, None] = SharedCalls(
            lambda _: self._fetch_keys(self._known_count)
        )
        self._numbers = count()
        self._outbox_id = random.randrange(MAX_INTEGER)
        # By client address, which take turns.
        self._queues: OrderedDict[str, deque[_QueuedUpload]] = OrderedDict()
        # By the number of each upload that was sent for the present outbox.
        self._outcomes: dict[int, _Outcome] = {}
        self._has_queued, self._has_sent = asyncio.Event(), asyncio.Event()

    def load_kernels(self) -> None:
        """The first upload would otherwise stall the event loop."""
        stripe = self._stripes[0]
        payload = memoryview(bytes(stripe.payload_bytes))
        stripe.update_codec.validate(payload, stripe.parameter_count, stripe.recipe.norm_cap)

    async def run(self) -> None:
        senders = (self._send_batches() for _ in range(MAX_CONCURRENT_BATCHES))
        await run_concurrently([self._follow_keys(), self._take_outcomes(), *senders])

    def find_key(self, participant_index: ParticipantIndex) -> PublicKey | None:
        return self._keys.get(participant_index)

    async def refresh_keys(self) -> None:
        await self._key_refreshes.join_call(None)

    async def _serve_request(self, endpoint: Endpoint[Any, Any], request: Any) -> Any:
        if endpoint is UPLOAD_STRIPE:
            return await self._forward_upload(request)
        return await self._relay.relay_request(endpoint, request)

    async def _follow_keys(self) -> None:
        for refresh_number in count():
            with suppress(RequestError):
                await self._fetch_keys(self._known_count if refresh_number % FULL_KEY_PERIOD else 0)
            await asyncio.sleep(KEY_INTERVAL_MS / 1000)

    async def _fetch_keys(self, known_count: int) -> None:
        reply = await self.call_node(endpoints.GET_KEYS, endpoints.KeysRequest(known_count))
        if not known_count:
            self._keys.clear()
        self._keys.update(reply.keys)
        self._known_count = reply.participant_count

    def _verify_header(self, header: SignedHeader) -> Digest | None:
        """A failure decides nothing, because this copy of the key may be wrong."""
        if key := self._keys.get(header.body.executor_index):
            digest = hash_verification(self._run_id, header, key)
            with suppress(VerificationError):
                verify_signature(self._run_id, header, key)
                return digest
        return None

    def _verify_payload(self, upload: StripeUpload) -> PayloadCheck | None:
        """The aggregator repeats a check that fails, and decides when to refuse the upload."""
        if upload.payload and (stripe := self._stripes.get(upload.proof.leaf_index)):
            with suppress(VerificationError):
                return PayloadCheck(stripe.index, verify_payload(stripe, upload).checksum)
        return None

    async def _forward_upload(self, upload: StripeUpload) -> UploadReply:
        is_abandoned = partial(is_request_abandoned.get(), asyncio.current_task())
        if is_abandoned():
            raise build_error(_ABANDONED)
        address, outcome = caller_address.get(), asyncio.get_running_loop().create_future()
        digest = self._verify_header(upload.header)
        forwarded = endpoints.ForwardedUpload(
            next(self._numbers),
            address,
            replace(upload, payload=memoryview(b"")),
            digest,
            self._verify_payload(upload) if digest else None,
        )
        queued = _QueuedUpload(forwarded, upload.payload, outcome, get_monotonic_ms(), is_abandoned)
        self._queues.setdefault(address, deque()).append(queued)
        self._has_queued.set()
        if isinstance(result := await outcome, UploadReply):
            return result
        raise build_error(result)

    def _compute_interval_seconds(self) -> float:
        return min(MAX_CALL_INTERVAL_MS, len(self._keys) // KEYS_PER_CALL_INTERVAL_MS) / 1000

    def _take_batch(self) -> endpoints.UploadBatch:
        items: list[_QueuedUpload] = []
        batch_bytes = 0
        while self._queues and len(items) < MAX_BATCH_COUNT and batch_bytes < MAX_BATCH_BYTES:
            address, queue = self._queues.popitem(last=False)
            item = queue.popleft()
            if queue:
                self._queues[address] = queue
            self._outcomes[item.forwarded.number] = item.outcome
            if item.is_abandoned():
                self._finish_uploads([(item.forwarded.number, _ABANDONED)])
            else:
                items.append(item)
                batch_bytes += len(item.payload)
        now_ms = get_monotonic_ms()
        return endpoints.UploadBatch(
            self._outbox_id,
            tuple(
                replace(item.forwarded, queue_delay_ms=max(0, now_ms - item.arrival_ms))
                for item in items
            ),
            tuple(item.payload for item in items),
        )

    async def _send_batches(self) -> NoReturn:
        while True:
            while not self._queues:
                self._has_queued.clear()
                await self._has_queued.wait()
            if not (batch := self._take_batch()).uploads:
                continue
            has_backlog = bool(self._queues)
            self._has_sent.set()
            try:
                await self.call_node(endpoints.START_UPLOADS, batch)
            except RequestError as error:
                self._abandon_outbox(error)
            del batch
            if not has_backlog:
                await asyncio.sleep(MAX_CONCURRENT_BATCHES * self._compute_interval_seconds())

    async def _take_outcomes(self) -> NoReturn:
        while True:
            if not self._outcomes:
                self._has_sent.clear()
                await self._has_sent.wait()
            request = endpoints.OutcomesRequest(self._outbox_id)
            try:
                reply = await self.call_node(endpoints.TAKE_OUTCOMES, request)
            except RequestError as error:
                self._abandon_outbox(error)
                continue
            self._finish_uploads([*reply.replies, *reply.errors])
            await asyncio.sleep(self._compute_interval_seconds())

    def _abandon_outbox(self, error: RequestError) -> None:
        """The failed call may have lost uploads or outcomes. Clients repeat them."""
        self._outbox_id = self._random.randrange(MAX_INTEGER)
        failure = ErrorReply(UnavailableError.code, str(error))
        self._finish_uploads([(number, failure) for number in self._outcomes])

    def _finish_uploads(self, results: list[tuple[int, UploadReply | ErrorReply]]) -> None:
        for number, result in results:
            if (outcome := self._outcomes.pop(number, None)) and not outcome.done():
                outcome.set_result(result)
