"""An aggregator's side of the calls of its gateways. It decides every upload itself."""

import asyncio
import logging
from dataclasses import dataclass, field
from itertools import islice

from msgspec.structs import replace

from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.stripes import UPLOAD_STRIPE, UploadReply
from roundledger.protocol.replies import ErrorReply, RequestError, UnavailableError
from roundledger.protocol.rpc import caller_address, caller_node_name
from roundledger.protocol.upload_credentials import OWNER_INDEX
from roundledger.server.aggregator.gateway import endpoints
from roundledger.server.caching import LruCache
from roundledger.server.gateway.base import GatewayBackend
from roundledger.server.node import Node
from roundledger.server.serving import find_active_key
from roundledger.server.waiting import ChangeNotifier

# A gateway abandons its outbox when it restarts, and after a failed call.
MAX_OUTBOX_COUNT = 256

logger = logging.getLogger(__name__)


@dataclass
class _Outbox:
    replies: list[tuple[int, UploadReply]] = field(default_factory=list)
    errors: list[tuple[int, ErrorReply]] = field(default_factory=list)
    changes: ChangeNotifier = field(default_factory=ChangeNotifier)


class AggregatorBackend(GatewayBackend):
    def __init__(self, aggregator: Node) -> None:
        super().__init__(aggregator.service)
        self._aggregator = aggregator
        self._outboxes: LruCache[int, _Outbox] = LruCache(MAX_OUTBOX_COUNT)
        self._start_lock = asyncio.Lock()
        self._tasks: set[asyncio.Task[None]] = set()
        self.service.bind(endpoints.GET_KEYS, self._get_keys)
        self.service.bind(endpoints.START_UPLOADS, self._start_uploads)
        self.service.bind(endpoints.TAKE_OUTCOMES, self._take_outcomes)

    async def _get_keys(self, request: endpoints.KeysRequest) -> endpoints.KeysReply:
        state = self._aggregator.state
        indexes = OWNER_INDEX, *islice(state.participants, request.known_count, None)
        keys = tuple((i, key) for i in indexes if (key := find_active_key(state, i)))
        return endpoints.KeysReply(len(state.participants), keys)

    def _get_outbox(self, outbox_id: int) -> _Outbox:
        return self._outboxes.get(outbox_id) or self._outboxes.put(outbox_id, _Outbox())

    async def _start_uploads(self, batch: endpoints.UploadBatch) -> Empty:
        """One batch per iteration, so that relays and entries pass. The rest stays in gateways."""
        outbox, loop = self._get_outbox(batch.outbox_id), asyncio.get_running_loop()
        caller_node_name.set("")
        async with self._start_lock:
            if wait := self.public_service.bindings[UPLOAD_STRIPE.name].wait_for_capacity:
                await wait()
            for forwarded, payload in zip(batch.uploads, batch.payloads, strict=True):
                self._tasks.add(
                    task := loop.create_task(self._answer_upload(outbox, forwarded, payload))
                )
                task.add_done_callback(self._tasks.discard)
            await asyncio.sleep(0)
        return Empty()

    async def _answer_upload(
        self, outbox: _Outbox, forwarded: endpoints.ForwardedUpload, payload: memoryview
    ) -> None:
        service, number = self.public_service, forwarded.number
        caller_address.set(forwarded.address)
        endpoints.verified_digest.set(forwarded.verified_digest)
        endpoints.payload_check.set(forwarded.payload_check)
        endpoints.queue_delay_ms.set(forwarded.queue_delay_ms)
        try:
            upload = replace(forwarded.upload, payload=payload)
            reply = await service.dispatch(UPLOAD_STRIPE, upload)
            outbox.replies.append((number, reply))
        except RequestError as error:
            outbox.errors.append((number, error.build_reply(service.get_position())))
        except Exception:
            logger.exception("the handler of an upload failed")
            message = "internal error; the node's log has the details"
            outbox.errors.append((number, ErrorReply(UnavailableError.code, message)))
        outbox.changes.notify()

    async def _take_outcomes(self, request: endpoints.OutcomesRequest) -> endpoints.OutcomesReply:
        outbox = self._get_outbox(request.outbox_id)
        await outbox.changes.wait_until(
            lambda: outbox.replies or outbox.errors, endpoints.OUTCOME_WAIT_MS
        )
        reply = endpoints.OutcomesReply(outbox.replies, outbox.errors)
        outbox.replies, outbox.errors = [], []
        return reply
