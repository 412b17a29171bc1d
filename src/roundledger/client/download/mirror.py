"""Reads deltas and compact weights from the run's mirror, and decides when to bypass it.

The mirror is not trusted. The owner signs its URL, and an aggregator names each object and its
digest, so a client asks only for what exists, and no CDN learns a 404. See journal/mirror.md.
"""

import asyncio
import copy
import logging
import math
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from functools import partial
from typing import Any

from roundledger.client.calls.groups import call_group
from roundledger.client.calls.session import Session
from roundledger.concurrency import TaskScope, compute_by_size, get_monotonic_ms, wait_for_event
from roundledger.protocol.api.mirror import (
    LOCATE_DELTA,
    LOCATE_WEIGHTS,
    DeltaLookup,
    MirrorLocation,
    MirrorObject,
    WeightsLookup,
)
from roundledger.protocol.api.stripes import WholeObjectRange
from roundledger.protocol.digests import hash_object
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.manifest import Manifest, compute_run_id
from roundledger.protocol.mirror import GET_MIRROR_OBJECT, MirrorRead, verify_mirror_url
from roundledger.protocol.replies import NotFoundError, RequestError, UnavailableError
from roundledger.protocol.rpc import Endpoint, progress_listener

logger = logging.getLogger(__name__)

MAX_PARALLEL_OBJECTS = 8
LOOKUP_TIMEOUT_MS = 2_000
# For this long, a client remembers that the run has no mirror.
ABSENCE_MEMORY_MS = 600_000
READ_TIMEOUT_MS = 15_000
# One object is also requested from the aggregators once the mirror has sent nothing for this long,
# or takes this much longer than twice the expected time.
HEDGE_DELAY_MS = 1_000
# For one of the parallel transfers on a link of 100 Mbit/s.
ASSUMED_MS_PER_BYTE = MAX_PARALLEL_OBJECTS / 12_500
HEDGE_POLL_MS = 250
# A failed mirror is bypassed for a time that doubles with each further failure.
MIN_BYPASS_MS = 10_000
MAX_BYPASS_MS = 600_000


class MirrorClient:
    def __init__(self, manifest: Manifest) -> None:
        self._manifest = manifest
        self.permits = asyncio.Semaphore(MAX_PARALLEL_OBJECTS)
        # Whether an aggregator has named a mirror in its latest answer.
        self.is_known = False
        self._verified_urls: set[str] = set()
        self._bypass_end_ms = -math.inf
        self._bypass_ms = MIN_BYPASS_MS
        self._bypass_started = asyncio.Event()
        self._progress_ms = -math.inf
        self._is_probing = False
        # It grows on a slow link.
        self._expected_ms_per_byte = ASSUMED_MS_PER_BYTE

    @property
    def is_bypassed(self) -> bool:
        return get_monotonic_ms() < self._bypass_end_ms

    async def locate_objects(
        self, session: Session, lookup: DeltaLookup | WeightsLookup
    ) -> MirrorLocation | None:
        """Return None unless the mirror has them, and is not bypassed."""
        if self.is_bypassed:
            return None
        brief_session = copy.copy(session)
        brief_session.retry_timeout_ms, brief_session.on_retry = LOOKUP_TIMEOUT_MS, None
        try:
            endpoint: Endpoint[Any, MirrorLocation] = (
                LOCATE_DELTA if isinstance(lookup, DeltaLookup) else LOCATE_WEIGHTS
            )
            location = await call_group(
                session,
                self._manifest,
                lookup.stripe_index,
                endpoint,
                lookup,
                caller=brief_session,
                verify_reply=self._verify_url,
            )
        except UnavailableError:
            self._start_bypass(MIN_BYPASS_MS)
            return None
        except RequestError:  # The servers are of release 0.3.0 or earlier.
            location = MirrorLocation()
        self.is_known = location.url is not None
        if not self.is_known:
            self._start_bypass(ABSENCE_MEMORY_MS)
        return location if self.is_known and location.objects else None

    async def read_object(
        self, session: Session, url: str, item: MirrorObject, max_request_bytes: int
    ) -> memoryview | None:
        """Return the verified object, or None if the aggregators must supply it."""
        progress_listener.set(self._record_progress)
        try:
            data = await self._read_ranges(session, url, item, max_request_bytes)
            if await compute_by_size(len(data), partial(hash_object, data)) != item.digest:
                raise VerificationError(f"{item.name} does not match its digest")
        except NotFoundError:
            return None
        except (RequestError, VerificationError) as error:
            self.record_failure(f"{url}: {error}")
            return None
        if not self.is_bypassed:
            self._bypass_ms = MIN_BYPASS_MS
        return data

    def record_failure(self, reason: str) -> None:
        if not self.is_bypassed:
            logger.info("the mirror is bypassed for %d s: %r", self._bypass_ms // 1000, reason)
            self._start_bypass(self._bypass_ms)
            self._expected_ms_per_byte = ASSUMED_MS_PER_BYTE
            self._bypass_ms = min(MAX_BYPASS_MS, 2 * self._bypass_ms)

    async def hedge_transfer(
        self,
        wait_for_mirror: Callable[[], Coroutine[Any, Any, None]],
        fetch_directly: Callable[[], Awaitable[None]],
        byte_count: int,
    ) -> None:
        """Return once the mirror's transfer has ended, or the aggregators have been faster.

        A slow link looks like a slow mirror, so one object at a time probes the aggregators. The
        mirror is bypassed only if all transfers would have been faster at the probe's speed.
        """
        start_ms, probe_ms = get_monotonic_ms(), math.inf

        async def run_hedge() -> None:
            nonlocal probe_ms
            if await self._wait_for_probe(start_ms, byte_count):
                probe_ms, self._is_probing = get_monotonic_ms(), True
            with suppress(RequestError):
                await fetch_directly()
                return
            await transfer  # The aggregators may have lost what the mirror has.

        async with TaskScope() as scope:
            transfer, hedge = scope.create_task(wait_for_mirror()), scope.create_task(run_hedge())
            try:
                await asyncio.wait([transfer, hedge], return_when=asyncio.FIRST_COMPLETED)
            finally:
                self._is_probing &= probe_ms == math.inf
            is_mirror_late, now_ms = not transfer.done(), get_monotonic_ms()
        if probe_ms == math.inf:
            return
        if is_mirror_late and MAX_PARALLEL_OBJECTS * (now_ms - probe_ms) < now_ms - start_ms:
            self.record_failure(f"it took over {now_ms - start_ms} ms for {byte_count} bytes")
        else:
            ms_per_byte = (now_ms - start_ms) / byte_count
            self._expected_ms_per_byte = max(self._expected_ms_per_byte, ms_per_byte)

    def _verify_url(self, location: MirrorLocation) -> None:
        if (url := location.url) is not None and url not in self._verified_urls:
            run_id, owner_key = compute_run_id(self._manifest), self._manifest.owner_key
            verify_mirror_url(run_id, owner_key, url, location.url_signature)
            self._verified_urls.add(url)

    async def _wait_for_probe(self, start_ms: int, byte_count: int) -> bool:
        """Return False instead once the mirror is bypassed."""
        while not self.is_bypassed:
            slow_ms = start_ms + 2 * byte_count * self._expected_ms_per_byte
            due_ms = min(slow_ms, max(start_ms, self._progress_ms)) + HEDGE_DELAY_MS
            delay_ms = int(due_ms - get_monotonic_ms())
            if delay_ms <= 0 and not self._is_probing:
                return True
            await wait_for_event(self._bypass_started, delay_ms if delay_ms > 0 else HEDGE_POLL_MS)
        return False

    async def _read_ranges(
        self, session: Session, url: str, item: MirrorObject, max_request_bytes: int
    ) -> memoryview:
        parts = []
        for offset in range(0, item.byte_count, max_request_bytes):
            byte_count = min(max_request_bytes, item.byte_count - offset)
            request = MirrorRead(item.name, item.byte_count, offset=offset, max_bytes=byte_count)
            reply = await session.transport.call(
                url, GET_MIRROR_OBJECT, request, timeout_ms=READ_TIMEOUT_MS
            )
            self._record_progress(0)
            if isinstance(reply, WholeObjectRange):
                return reply.whole_data
            parts.append(reply.data)
        return parts[0] if len(parts) == 1 else memoryview(b"".join(parts))

    def _record_progress(self, cap_delay_ms: float) -> None:
        self._progress_ms = max(self._progress_ms, get_monotonic_ms() + cap_delay_ms)

    def _start_bypass(self, duration_ms: int) -> None:
        self._bypass_end_ms = max(self._bypass_end_ms, get_monotonic_ms() + duration_ms)
        self._bypass_started.set()
        self._bypass_started = asyncio.Event()
