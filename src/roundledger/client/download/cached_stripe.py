"""The versions of one stripe that a client holds, and the limit on those that audits keep alive.

See journal/client-weights-memory.md.
"""

import asyncio
from collections import Counter, OrderedDict, deque
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import asynccontextmanager, suppress
from weakref import WeakValueDictionary

from roundledger.client.download.downloads import Download
from roundledger.client.download.lineage import DeltaStep, Version
from roundledger.protocol.digests import Digest
from roundledger.protocol.encoding import Buffer
from roundledger.training.codecs.base import Int32Array
from roundledger.training.memory import copy_array, lend_array


class CachedStripe:
    """Holds the base of the latest slot, and at least one other version."""

    def __init__(self, stripe_index: int, max_version_count: int, max_delta_count: int) -> None:
        self.index = stripe_index
        self.max_version_count = max_version_count
        self.lock = asyncio.Lock()
        # It has taken a version out of `versions`, and must end before the next load begins.
        self.advance_task: asyncio.Task[object] | None = None
        # Least recently used first.
        self.versions: OrderedDict[Version, Int32Array] = OrderedDict()
        self.slot_base: Version | None = None
        # Also those that only an execution still reads, so that no version is in memory twice.
        self.live_versions: WeakValueDictionary[Version, Int32Array] = WeakValueDictionary()
        # For those of `versions` whose memory can be written again.
        self._reclaimers: dict[Version, Callable[[], Int32Array]] = {}
        self.partial_snapshot: tuple[Version, Download] | None = None
        # By digest: verified deltas that are not applied yet. They outlive a cancelled load.
        self.fetched_deltas: dict[Digest, Buffer] = {}
        # Those whose downloads have begun, and which a later load continues.
        self.started_deltas: set[Digest] = set()
        # The latest ones, which lead to the bases of audits without another download.
        self.recent_deltas: OrderedDict[Digest, Buffer] = OrderedDict()
        self.max_delta_count = max_delta_count

    def get_values(self, version: Version) -> Int32Array | None:
        """This evicts nothing, so it needs no `lock`."""
        values = self.versions.get(version, self.live_versions.get(version))
        if values is not None and (version in self.versions or version == self.slot_base):
            self.versions[version] = values
            self.versions.move_to_end(version)
        return values

    def store_values(self, version: Version, values: Int32Array) -> Int32Array:
        self.discard_version(version)
        self.evict_versions(version)
        self.versions[version] = self.live_versions[version] = values
        return values

    def store_result(self, version: Version, values: Int32Array) -> Int32Array:
        """Like `store_values` for a result of `take_values`. Return a read-only view."""
        if self.max_version_count > 1:
            values.flags.writeable = False
            return self.store_values(version, values)
        view, reclaim = lend_array(values)
        self.store_values(version, view)
        self._reclaimers[version] = reclaim
        return view

    def take_values(self, source: Version, result: Version) -> Callable[[], Int32Array]:
        """Return a function that gives a writable array with the values of `source`.

        That is the cached array itself if nothing reads it, and otherwise a copy.
        """
        if source != self.slot_base and (reclaim := self._reclaimers.get(source)):
            del self.versions[source]
            if (values := reclaim()).flags.writeable:
                del self._reclaimers[source]
                return lambda: values
            self.versions[source] = values
        values = self.versions[source]
        self.evict_versions(result, source)
        return lambda: copy_array(values)

    def evict_versions(self, added: Version, kept: Version | None = None) -> None:
        """Make room for `added`, as far as that leaves `kept`."""
        has_base = self.slot_base in (added, *self.versions)
        others = [item for item in self.versions if item not in (added, self.slot_base)]
        max_count = max(1, self.max_version_count - has_base) - (added != self.slot_base)
        for version in [item for item in others if item != kept][: max(0, len(others) - max_count)]:
            self.discard_version(version)

    def discard_version(self, version: Version) -> None:
        self.versions.pop(version, None)
        self._reclaimers.pop(version, None)

    def discard_all_versions(self) -> None:
        for versions in self.versions, self.live_versions, self._reclaimers:
            versions.clear()

    def count_unstarted_deltas(self, steps: Iterable[DeltaStep]) -> int:
        """A slow link must finish a path, although that grows by one step in every round."""
        digests = (step.stripe_deltas[self.index] for step in steps)
        return sum(i not in self.fetched_deltas and i not in self.started_deltas for i in digests)

    def keep_delta(self, digest: Digest, delta: Buffer) -> None:
        self.fetched_deltas.pop(digest, None)
        self.started_deltas.discard(digest)
        self.recent_deltas.pop(digest, None)
        self.recent_deltas[digest] = delta
        if len(self.recent_deltas) > self.max_delta_count:
            self.recent_deltas.popitem(last=False)


class BaseReservations:
    """Admits, in order of arrival, work on at most `max_count` different bases at a time."""

    def __init__(self, max_count: int) -> None:
        self._max_count = max_count
        self._holder_counts: Counter[Digest] = Counter()
        self._waiters: deque[tuple[Digest, asyncio.Event]] = deque()

    def is_available(self, base_digest: Digest) -> bool:
        return not self._waiters and self._has_room(base_digest)

    @asynccontextmanager
    async def reserve_base(self, base_digest: Digest, timeout_ms: int) -> AsyncIterator[None]:
        """After `timeout_ms`, exceed the limit, because a holder may wait for lost weights."""
        if not self.is_available(base_digest):
            self._waiters.append(waiter := (base_digest, asyncio.Event()))
            try:
                with suppress(TimeoutError):
                    async with asyncio.timeout(timeout_ms / 1000):
                        while not (self._waiters[0] is waiter and self._has_room(base_digest)):
                            await waiter[1].wait()
                            waiter[1].clear()
            finally:
                self._waiters.remove(waiter)
                self._wake_first_waiter()
        self._holder_counts[base_digest] += 1
        try:
            yield
        finally:
            self._holder_counts -= Counter([base_digest])
            self._wake_first_waiter()

    def _has_room(self, base_digest: Digest) -> bool:
        return base_digest in self._holder_counts or len(self._holder_counts) < self._max_count

    def _wake_first_waiter(self) -> None:
        if self._waiters:
            self._waiters[0][1].set()
