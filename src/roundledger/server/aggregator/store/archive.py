"""The object store that final rounds can move to, and one process's use of it."""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, suppress
from random import Random
from typing import NamedTuple, Protocol, TypeVar
from weakref import WeakValueDictionary

from roundledger.concurrency import compute_by_size, get_monotonic_ms, run_concurrently
from roundledger.protocol.digests import DIGEST_BYTES, hash_object
from roundledger.protocol.encoding import decode, encode
from roundledger.protocol.manifest import Run
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.tasks import RECOVERABLE_ERRORS, BackoffError
from roundledger.server.node import NodeContext
from roundledger.server.problems import ProblemRegistry

ItemT = TypeVar("ItemT")
ValueT = TypeVar("ValueT")

TAIL_BYTES = 64
MIN_BACKOFF_MS = 200
MAX_BACKOFF_MS = 10_000
# A throttling store fails single requests, which need no operator.
REPORTED_FAILURE_COUNT = 3
# A store that hangs would otherwise stay unreported for that many timeouts.
REPORTED_FAILURE_DURATION_MS = 10_000
# After this many consecutive failures, requests fail at once instead of awaiting the backoff.
OUTAGE_FAILURE_COUNT = 5
# An object that stays broken for this long, while the store serves another, is lost.
LOSS_TIMEOUT_MS = 20_000
# The longest time for which a probe repeats its write, and the delay after one that failed.
PROBE_DELAY_MS = 2_000
# A cloud bucket takes 100 to 200 ms per request, so one caller handles this many objects at a time.
MAX_CONCURRENT_OBJECTS = 16
# Of all callers in one process that read blocks to upload or to compare them.
MAX_BUFFERED_BLOCKS = 32
COUNTER_NAMES = ("requests", "failures", "read_bytes", "written_bytes", "lost_objects")
_READ, _WRITE, _DELETE = "read", "write", "deletion"


class ObjectSummary(NamedTuple):
    # `hash_object` of the bytes that the store confirmed. Format version 1 left it empty.
    digest: bytes
    byte_count: int
    # The last `TAIL_BYTES`, read from the object itself.
    tail: bytes


class ObjectInfo(NamedTuple):
    summary: ObjectSummary
    # Changes when the object is written again.
    version: str
    # The store's own clock at its reply, if it tells that.
    time_ms: int | None = None


class ThrottledError(UnavailableError):
    """The store limits the rate of requests, which says nothing about the object."""


class BrokenObjectError(UnavailableError):
    """The store accepted a read of the object, and then failed to produce its bytes.

    Only this failure can mean a loss. A refusal, a timeout or a proxy's error proves none.
    """


class ColdObjectError(UnavailableError):
    """The object is intact, but in a storage class from which an operator must restore it."""


class VersionsKeptError(UnavailableError):
    """The object was deleted, but its bucket keeps, and bills, the earlier versions."""


async def summarize_object(data: bytes) -> ObjectSummary:
    digest = await compute_by_size(len(data), lambda: hash_object(data))
    return ObjectSummary(digest, len(data), data[-TAIL_BYTES:])


async def map_objects(
    handle_object: Callable[[ItemT], Awaitable[ValueT]], items: Sequence[ItemT]
) -> list[ValueT]:
    """Return the results in order. After an error, no further item starts.

    The running ones finish, because one of them may be the probe that explains the error.
    """
    results: dict[int, ValueT] = {}
    errors: list[Exception] = []
    pending = enumerate(items)

    async def handle_pending() -> None:
        for index, item in pending:
            if errors:
                return
            try:
                results[index] = await handle_object(item)
            except RECOVERABLE_ERRORS as error:
                errors.append(error)

    await run_concurrently(handle_pending() for _ in items[:MAX_CONCURRENT_OBJECTS])
    if errors:
        # A backoff says nothing about the objects.
        raise min(errors, key=lambda error: isinstance(error, BackoffError))
    return [results[index] for index in range(len(items))]


def encode_checked(record: object) -> bytes:
    """Return an object that carries its own digest, because nothing else names it."""
    data = encode(record)
    return hash_object(data) + data


def decode_checked(data: bytes | None, record_type: type[ValueT]) -> ValueT | None:
    """Return None for an object that is absent or damaged."""
    if data is None or hash_object(data[DIGEST_BYTES:]) != data[:DIGEST_BYTES]:
        return None
    return decode(data[DIGEST_BYTES:], record_type)


class Archive(Protocol):
    """Every method raises `UnavailableError` when the store fails or does not answer."""

    async def read_object(self, key: str, max_bytes: int) -> bytes | None:
        """Return up to `max_bytes + 1` unverified bytes of the object, or None if it is absent."""

    async def inspect_object(self, key: str) -> ObjectInfo | None:
        """Describe the object without downloading it, or return None if it is absent."""

    async def write_object(self, key: str, data: bytes) -> None:
        """Create or replace the object. The store has the exact bytes, but perhaps unsynced."""

    async def delete_object(self, key: str) -> None:
        """Delete the object with all its versions, if it exists."""

    async def list_keys(self, prefix: str) -> list[str]:
        """Return the keys that start with `prefix`, in ascending order."""


class OfflineContext(NamedTuple):
    """The part of a `NodeContext` that a command needs to use the archive."""

    run: Run
    random: Random
    problems: ProblemRegistry
    node_index: int = -1


class ArchiveClient:
    """An `Archive` that retries, backs off, and tells a lost object from an outage."""

    def __init__(
        self, context: NodeContext | OfflineContext, archive: Archive, name: str = "archive"
    ) -> None:
        """`name` is that of the bucket's table in node.toml."""
        self.name = name
        self._random = context.random
        self._problems = context.problems
        self._archive = archive
        # All by kind of request, because a full or read-only store still answers reads.
        self._failure_counts: Counter[str] = Counter()
        self._retry_ms: Counter[str] = Counter()
        self._retry_locks = {kind: asyncio.Lock() for kind in (_READ, _WRITE, _DELETE)}
        # When a request last succeeded after an outage.
        self.outage_end_ms = -math.inf
        # Objects whose content was wrong or unreadable, which their metadata does not show, with
        # the latest version that was checked.
        self._damaged_versions: dict[str, str | None] = {}
        # A store seldom loses just one object, so until then a failed read is not repeated.
        self._expects_losses_until_ms = 0
        # By key: when a download first failed although the store worked.
        self._unreadable_since_ms: dict[str, int] = {}
        # By problem code: the latest object that the store refused although it worked.
        self._refused_keys: dict[str, str] = {}
        self._probe_key = f"{context.run.run_id.hex()}/probe-{context.node_index}"
        self._key_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()
        self.block_permits = asyncio.Semaphore(MAX_BUFFERED_BLOCKS)
        self._probe_lock = asyncio.Lock()
        self.counters = Counter(dict.fromkeys(COUNTER_NAMES, 0))

    def lock_key(self, key: str) -> asyncio.Lock:
        """Return the lock to hold from finding an object absent until it has been written."""
        return self._key_locks.setdefault(key, asyncio.Lock())

    def record_loss(self, key: str, *, is_damaged: bool) -> None:
        self.counters["lost_objects"] += 1
        if is_damaged:
            self._damaged_versions[key] = None

    async def read_object(self, key: str, max_bytes: int) -> bytes | None:
        """Also return None for an object that stays broken while the store works."""
        expects_failure = key in self._unreadable_since_ms or self._expects_losses()
        try:
            data = await self._send_request(
                _READ, lambda: self._archive.read_object(key, max_bytes), expects_failure
            )
        except BrokenObjectError:
            if not await self._confirm_loss(key):
                raise
            return None
        except UnavailableError as error:
            await self._record_refusal(key, error)
            raise
        self._clear_failures(key)
        self.counters["read_bytes"] += len(data or b"")
        return data

    async def inspect_object(self, key: str) -> ObjectInfo | None:
        """Also return None for an object that is broken now, while the store works.

        A caller then uploads its own copy or downloads the object, which are harmless mistakes.
        """
        expects_failure = key in self._damaged_versions or self._expects_losses()
        try:
            info = await self._send_request(
                _READ, lambda: self._archive.inspect_object(key), expects_failure
            )
        except BrokenObjectError:
            if not await self._probe_store():
                raise
            if not expects_failure:
                self._expects_losses_until_ms = get_monotonic_ms() + LOSS_TIMEOUT_MS
            return None
        except UnavailableError as error:
            await self._record_refusal(key, error)
            raise
        self._clear_refusal(key)
        return info if info and await self._is_intact(key, info) else None

    async def write_object(self, key: str, data: bytes) -> None:
        await self._send_request(_WRITE, lambda: self._archive.write_object(key, data))
        self.counters["written_bytes"] += len(data)
        self._damaged_versions.pop(key, None)
        self._clear_failures(key)

    async def upload_object(self, key: str, data: bytes, summary: ObjectSummary) -> ObjectInfo:
        """Write and inspect. An acknowledged write that the store does not show is a failure."""
        await self.write_object(key, data)
        if (info := await self.inspect_object(key)) is None or info.summary != summary:
            error = UnavailableError(f"archive object {key} differs from what was just written")
            self._failure_counts[_WRITE] = OUTAGE_FAILURE_COUNT
            self._start_backoff(_WRITE, error)
            raise error
        return info

    async def ensure_object(
        self, key: str, data: bytes, require_turn: Callable[[], None] = lambda: None
    ) -> ObjectInfo:
        """Upload the object, unless the store has these bytes already or `require_turn` raises."""
        async with self.lock_key(key):
            summary, info = await summarize_object(data), await self.inspect_object(key)
            if info and info.summary == summary:
                return info
            require_turn()
            return await self.upload_object(key, data, summary)

    async def delete_object(self, key: str) -> None:
        """Versions that stay are only reported, because they must not keep a disk full."""
        problems = self._problems
        try:
            await self._send_request(_DELETE, lambda: self._archive.delete_object(key))
            problems.clear_problem("archive_keeps_versions", subject=self.name)
        except VersionsKeptError as error:
            problems.report_problem("archive_keeps_versions", str(error), subject=self.name)
        self._clear_failures(key)

    async def list_keys(self, prefix: str) -> list[str]:
        return await self._send_request(_READ, lambda: self._archive.list_keys(prefix))

    async def _record_refusal(self, key: str, error: UnavailableError) -> None:
        """Report an object that is unavailable by itself. It must not delay the others."""
        if isinstance(error, BackoffError | ThrottledError):
            return
        self._unreadable_since_ms.pop(key, None)
        is_cold = isinstance(error, ColdObjectError)
        if is_cold or await self._probe_store():
            code = "archive_cold" if is_cold else "archive_unavailable"
            self._refused_keys[code] = key
            self._problems.report_problem(code, str(error), subject=self.name)

    def _clear_refusal(self, key: str) -> None:
        for code in [code for code, refused in self._refused_keys.items() if refused == key]:
            del self._refused_keys[code]
            self._problems.clear_problem(code, subject=self.name)

    def _clear_failures(self, key: str) -> None:
        self._unreadable_since_ms.pop(key, None)
        self._clear_refusal(key)

    def _expects_losses(self) -> bool:
        return get_monotonic_ms() < self._expects_losses_until_ms

    async def _is_intact(self, key: str, info: ObjectInfo) -> bool:
        """Download each version of a damaged object once, since a peer may have replaced it.

        Replacing it again would restart that peer's wait for durability.
        """
        if self._damaged_versions.get(key, info.version) != info.version:
            self._damaged_versions[key] = info.version
            with suppress(UnavailableError):
                data = await self.read_object(key, info.summary.byte_count)
                if data and await summarize_object(data) == info.summary:
                    self._damaged_versions.pop(key, None)
        return key not in self._damaged_versions

    async def _confirm_loss(self, key: str) -> bool:
        """Return whether an object whose download has just failed counts as lost."""
        since_ms = self._unreadable_since_ms.get(key)
        if since_ms is not None and get_monotonic_ms() - since_ms < LOSS_TIMEOUT_MS:
            return False
        if since_ms is not None and key in self._damaged_versions:
            return True
        if not await self._probe_store():
            if since_ms is not None:
                self._unreadable_since_ms[key] = (
                    get_monotonic_ms() - LOSS_TIMEOUT_MS + PROBE_DELAY_MS
                )
            return False
        if since_ms is None:
            self._unreadable_since_ms[key] = get_monotonic_ms()
            return False
        self._damaged_versions[key] = None
        return True

    async def _probe_store(self) -> bool:
        """Return whether the store serves data. Its metadata can outlive its data servers."""
        key, data = self._probe_key, self._random.randbytes(TAIL_BYTES)
        async with self._probe_lock:
            start_ms = get_monotonic_ms()
            with suppress(UnavailableError):
                await self._write_probe(data)
                self.counters["requests"] += 2
                is_served = await self._archive.read_object(key, len(data)) == data
                with suppress(VersionsKeptError):
                    await self._archive.delete_object(key)
                if is_served:
                    self._record_success(_READ)
                return is_served
            if self._failure_counts[_READ] >= OUTAGE_FAILURE_COUNT:
                # A hanging probe outlasts the backoff, in which callers get to their other work.
                now_ms = get_monotonic_ms()
                retry_ms = now_ms + min(now_ms - start_ms, MAX_BACKOFF_MS)
                self._retry_ms[_READ] = max(self._retry_ms[_READ], retry_ms)
        return False

    async def _write_probe(self, data: bytes) -> None:
        """A store that has lost some volumes refuses, at once, the writes that it sends there."""
        deadline_ms = get_monotonic_ms() + PROBE_DELAY_MS
        for attempt_count in range(1, OUTAGE_FAILURE_COUNT + 1):
            self.counters["requests"] += 1
            try:
                await self._archive.write_object(self._probe_key, data)
                break
            except UnavailableError as error:
                is_last = attempt_count == OUTAGE_FAILURE_COUNT or get_monotonic_ms() > deadline_ms
                if is_last or isinstance(error, ThrottledError):
                    raise

    async def _send_request(
        self, kind: str, send: Callable[[], Awaitable[ValueT]], expects_failure: bool = False
    ) -> ValueT:
        """Retry here, so that a sequence of requests outlasts throttling and single errors.

        One request is retried at a time, before any new one. Concurrent requests would otherwise
        take what a rate limit allows, until one of them had used up its attempts.
        """
        retry_lock, attempt_count, is_retrying = self._retry_locks[kind], 0, False
        async with retry_lock:
            pass
        async with AsyncExitStack() as stack:
            while True:
                await self._wait_for_backoff(kind)
                attempt_count += 1
                self.counters["requests"] += 1
                failure_count, start_ms = self._failure_counts[kind], get_monotonic_ms()
                try:
                    value = await send()
                except (ColdObjectError, VersionsKeptError):
                    self._record_success(kind)
                    raise
                except UnavailableError as error:
                    self.counters["failures"] += 1
                    if expects_failure and not isinstance(error, ThrottledError):
                        raise
                    # Concurrent failures count once.
                    if failure_count == self._failure_counts[kind]:
                        self._start_backoff(kind, error, get_monotonic_ms() - start_ms)
                    if max(attempt_count, self._failure_counts[kind]) >= OUTAGE_FAILURE_COUNT:
                        raise
                    if not is_retrying:
                        # Another request may end the backoff that this attempt has earned.
                        is_retrying, attempt_count = True, int(not retry_lock.locked())
                        await stack.enter_async_context(retry_lock)
                else:
                    self._record_success(kind)
                    return value

    async def _wait_for_backoff(self, kind: str) -> None:
        while (delay_ms := self._retry_ms[kind] - get_monotonic_ms()) > 0:
            if self._failure_counts[kind] >= OUTAGE_FAILURE_COUNT:
                raise BackoffError("the archive has failed lately", retry_after_ms=delay_ms)
            await asyncio.sleep(delay_ms / 1000)
        if self._failure_counts[kind]:  # The other waiting requests learn from this one.
            self._retry_ms[kind] = get_monotonic_ms() + MIN_BACKOFF_MS

    def _record_success(self, kind: str) -> None:
        if self._failure_counts[kind] >= OUTAGE_FAILURE_COUNT:
            self.outage_end_ms = get_monotonic_ms()
        self._failure_counts[kind] = self._retry_ms[kind] = 0
        self._problems.clear_problem("archive_unavailable", subject=f"{self.name} {kind}")

    def _start_backoff(self, kind: str, error: UnavailableError, duration_ms: int = 0) -> None:
        backoff_ms = min(MAX_BACKOFF_MS, MIN_BACKOFF_MS << min(self._failure_counts[kind], 16))
        jitter_ms = self._random.randrange(backoff_ms // 2)
        self._retry_ms[kind] = get_monotonic_ms() + backoff_ms - jitter_ms
        self._failure_counts[kind] += 1
        if duration_ms >= REPORTED_FAILURE_DURATION_MS:
            self._failure_counts[kind] = max(self._failure_counts[kind], OUTAGE_FAILURE_COUNT)
        if self._failure_counts[kind] >= REPORTED_FAILURE_COUNT:
            self._problems.report_problem(
                "archive_unavailable",
                f"each {kind} in the {self.name} is retried, because {error}",
                subject=f"{self.name} {kind}",
            )
