"""The object store that final rounds can move to, and one process's use of it."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple, Protocol

from roundledger.concurrency import compute_by_size, get_monotonic_ms
from roundledger.protocol.digests import hash_object
from roundledger.protocol.replies import UnavailableError
from roundledger.server.node import NodeContext

TAIL_BYTES = 64
MIN_BACKOFF_MS = 200
MAX_BACKOFF_MS = 10_000
# A throttling store fails single requests, which need no operator.
REPORTED_FAILURE_COUNT = 3
# A store that hangs would otherwise stay unreported for that many timeouts.
REPORTED_FAILURE_DURATION_MS = 10_000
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


async def summarize_object(data: bytes) -> ObjectSummary:
    digest = await compute_by_size(len(data), lambda: hash_object(data))
    return ObjectSummary(digest, len(data), data[-TAIL_BYTES:])


class Archive(Protocol):
    """Every method raises `UnavailableError` when the store fails or does not answer."""

    async def read_object(self, key: str, max_bytes: int) -> bytes | None:
        """Return up to `max_bytes + 1` unverified bytes of the object, or None if it is absent."""

    async def inspect_object(self, key: str) -> ObjectInfo | None:
        """Describe the object without downloading it, or return None if it is absent."""

    async def write_object(self, key: str, data: bytes) -> None:
        """Create or replace the object. The store has the exact bytes, but perhaps unsynced."""

    async def delete_object(self, key: str) -> None:
        """Delete the object, if it exists."""


class ArchiveClient:
    """An `Archive` that backs off from a failing store, and reports and counts what happens."""

    def __init__(self, context: NodeContext, archive: Archive) -> None:
        self._context = context
        self._archive = archive
        # Both by kind of request, because a full or read-only store still answers reads.
        self._failure_counts: Counter[str] = Counter()
        self._retry_ms: Counter[str] = Counter()
        # Objects whose content was wrong, which their metadata does not show.
        self._damaged_keys: set[str] = set()
        self.counters = Counter(dict.fromkeys(COUNTER_NAMES, 0))

    def record_loss(self, key: str, *, is_damaged: bool) -> None:
        self.counters["lost_objects"] += 1
        if is_damaged:
            self._damaged_keys.add(key)

    def reject_write(self, key: str) -> UnavailableError:
        """Count an acknowledged write that the store does not show as a failure."""
        error = UnavailableError(f"archive object {key} differs from what was just written")
        self._failure_counts[_WRITE] = REPORTED_FAILURE_COUNT
        self._start_backoff(_WRITE, error)
        return error

    async def read_object(self, key: str, max_bytes: int) -> bytes | None:
        with self._track_request(_READ):
            data = await self._archive.read_object(key, max_bytes)
        self.counters["read_bytes"] += len(data or b"")
        return data

    async def inspect_object(self, key: str) -> ObjectInfo | None:
        if key in self._damaged_keys:
            return None
        with self._track_request(_READ):
            return await self._archive.inspect_object(key)

    async def write_object(self, key: str, data: bytes) -> None:
        with self._track_request(_WRITE):
            await self._archive.write_object(key, data)
        self.counters["written_bytes"] += len(data)
        self._damaged_keys.discard(key)

    async def delete_object(self, key: str) -> None:
        with self._track_request(_DELETE):
            await self._archive.delete_object(key)

    @contextmanager
    def _track_request(self, kind: str) -> Iterator[None]:
        if (delay_ms := self._retry_ms[kind] - get_monotonic_ms()) > 0:
            raise UnavailableError("the archive has failed lately", retry_after_ms=delay_ms)
        self.counters["requests"] += 1
        failure_count, start_ms = self._failure_counts[kind], get_monotonic_ms()
        try:
            yield
        except UnavailableError as error:
            self.counters["failures"] += 1
            if failure_count == self._failure_counts[kind]:  # Concurrent failures count once.
                self._start_backoff(kind, error, get_monotonic_ms() - start_ms)
            raise
        self._failure_counts[kind] = 0
        self._context.problems.clear_problem("archive_unavailable", subject=kind)

    def _start_backoff(self, kind: str, error: UnavailableError, duration_ms: int = 0) -> None:
        backoff_ms = min(MAX_BACKOFF_MS, MIN_BACKOFF_MS << min(self._failure_counts[kind], 16))
        jitter_ms = self._context.random.randrange(backoff_ms // 2)
        self._retry_ms[kind] = get_monotonic_ms() + backoff_ms - jitter_ms
        self._failure_counts[kind] += 1
        if (
            self._failure_counts[kind] >= REPORTED_FAILURE_COUNT
            or duration_ms >= REPORTED_FAILURE_DURATION_MS
        ):
            self._context.problems.report_problem(
                "archive_unavailable", f"each {kind} is retried, because {error}", subject=kind
            )
