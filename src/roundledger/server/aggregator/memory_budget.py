"""Bounds the stripe-sized arrays of one process. See journal/memory-budget.md.

Each large stripe's derivation has one state and one sum, and never waits for other work. The
process has one spare array per stripe, and at least two. Half of them are for derivations that need
a second sum. Every other array has a lease on one of the rest, until its last reference is gone.
"""

import asyncio
import weakref
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sized
from contextlib import asynccontextmanager, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cached_property
from typing import Any, TypeVar

from numpy.typing import NDArray

from roundledger.concurrency import get_monotonic_ms
from roundledger.protocol.replies import UnavailableError
from roundledger.protocol.rpc import Priority, call_priority
from roundledger.training.aggregation import StateDraft, StripeSum

ValueT = TypeVar("ValueT", bound=StripeSum | StateDraft | NDArray[Any])

MIN_SPARE_ARRAY_COUNT = 2
# Any thread can drop an array's last reference, so waiters poll.
POLL_INTERVAL_MS = 20
# The first waiter then fails and releases its locks, one of which a lease's holder may need.
LEASE_TIMEOUT_MS = 60_000
# An allocation waits for the replies that refer to an evicted array, 1 ms per this many bytes.
EVICTED_BYTES_PER_MS = 100_000


def count_spare_arrays(stripe_count: int) -> int:
    return max(MIN_SPARE_ARRAY_COUNT, stripe_count)


class _Job:
    is_done = False

    def done(self) -> bool:
        return self.is_done


_current_job: ContextVar[_Job | None] = ContextVar("current_job", default=None)
# True in the task that keeps a stripe at the head. Its arrays need no lease.
is_deriving: ContextVar[bool] = ContextVar("is_deriving", default=False)


@contextmanager
def scope_leases() -> Iterator[None]:
    """End the block's leases with it, even if an error's reference cycle still holds an array."""
    token = _current_job.set(job := _Job())
    try:
        yield
    finally:
        job.is_done = True
        _current_job.reset(token)


def _get_owner() -> "_Job | asyncio.Task[Any] | None":
    job = _current_job.get()
    return job if job and not job.is_done else asyncio.current_task()


def _get_array(value: StripeSum | StateDraft | NDArray[Any]) -> NDArray[Any]:
    """A state exceeds its lease. Only the recomputation of a lost delta or snapshot needs one."""
    if isinstance(value, StateDraft):
        return value.weights
    return value.totals if isinstance(value, StripeSum) else value


@dataclass(eq=False)
class _Lease:
    stripe_index: int
    owner: "_Job | asyncio.Task[Any] | None"
    # None until the array exists.
    get_array: Callable[[], object] | None = None
    # Set for an array that only a cache holds. It drops the cache's reference.
    evict_array: Callable[[], object] | None = None
    eviction_timeout_ms: int = 0
    is_evicted: bool = False

    @property
    def is_active(self) -> bool:
        has_ended = self.owner is not None and self.owner.done()
        return not (has_ended or (self.get_array and self.get_array() is None))


class MemoryBudget:
    def __init__(self, stripes: Sized) -> None:
        """`stripes` changes when a copy moves."""
        self._stripes = stripes
        self._leases: list[_Lease] = []
        self._second_sum_count = 0
        # By whether a round waits for the array. Only the holder of each lock polls.
        self._queues: defaultdict[bool, asyncio.Lock] = defaultdict(asyncio.Lock)

    def count_stripes(self) -> int:
        return max(1, len(self._stripes))

    @cached_property
    def _max_second_sum_count(self) -> int:
        return max(1, len(self._stripes) // 2)

    @cached_property
    def _second_sum_permits(self) -> asyncio.Semaphore:
        return asyncio.Semaphore(self._max_second_sum_count)

    @property
    def has_waiters(self) -> bool:
        return any(queue.locked() for queue in self._queues.values())

    def count_free_arrays(self) -> int:
        used_count = len(self._list_leases()) + self._second_sum_count
        return count_spare_arrays(len(self._stripes)) - used_count

    def is_leaseholder(self) -> bool:
        """Return whether the running job holds an array. It must then wait for no other job."""
        return bool(self._leases) and any(i.owner is _get_owner() for i in self._list_leases())

    @asynccontextmanager
    async def reserve_second_sum(self, stripe_index: int) -> AsyncIterator[None]:
        """For a derivation or a brief copy. The holder waits for no lease."""
        async with self._second_sum_permits:
            self._second_sum_count += 1
            try:
                await self._evict_arrays(stripe_index)
                yield
            finally:
                self._second_sum_count -= 1

    async def lease_array(
        self, stripe_index: int, create: Callable[[], Awaitable[ValueT]]
    ) -> ValueT:
        """Return the result of `create`, which allocates one array, once the budget has room."""
        if is_deriving.get():
            return await create()
        if not self.is_leaseholder():
            await self._wait_for_room()
        self._leases.append(lease := _Lease(stripe_index, _get_owner()))
        try:
            await self._evict_arrays(stripe_index)
            value = await create()
        except BaseException:
            lease.get_array = lambda: None
            raise
        lease.get_array = weakref.ref(_get_array(value))
        return value

    def add_cached_array(
        self, stripe_index: int, array: NDArray[Any], evict_array: Callable[[], object]
    ) -> None:
        """Replace the lease of `array`. It may then use any spare array, until that is needed."""
        self.end_lease(array)
        timeout_ms = array.nbytes // EVICTED_BYTES_PER_MS
        self._leases.append(_Lease(stripe_index, None, weakref.ref(array), evict_array, timeout_ms))

    def end_lease(self, array: NDArray[Any]) -> None:
        """For an array that `cache_bytes` covers from now on."""
        self._leases = [i for i in self._leases if not (i.get_array and i.get_array() is array)]

    def _list_leases(self) -> list[_Lease]:
        self._leases = [lease for lease in self._leases if lease.is_active]
        return self._leases

    async def _wait_for_room(self) -> None:
        is_urgent = call_priority.get() is Priority.ROUND

        def has_room() -> bool:
            max_count = count_spare_arrays(len(self._stripes)) - self._max_second_sum_count
            held_count = sum(not lease.evict_array for lease in self._list_leases())
            return held_count < max(1, max_count) and (is_urgent or not self._queues[True].locked())

        async with self._queues[is_urgent]:
            end_ms = get_monotonic_ms() + LEASE_TIMEOUT_MS
            while not has_room():
                if get_monotonic_ms() > end_ms:
                    raise UnavailableError(
                        f"other work has held the spare memory for {LEASE_TIMEOUT_MS} ms"
                    )
                await asyncio.sleep(POLL_INTERVAL_MS / 1000)

    async def _evict_arrays(self, stripe_index: int) -> None:
        """The stripe's own are first, because its new weights would displace them anyway."""
        start_ms = get_monotonic_ms()
        while (excess_count := -self.count_free_arrays()) > 0:
            cached = [lease for lease in self._leases if lease.evict_array]
            cached.sort(
                key=lambda lease: (not lease.is_evicted, lease.stripe_index != stripe_index)
            )
            for lease in (evicted := cached[:excess_count]):
                if lease.evict_array and not lease.is_evicted:
                    lease.is_evicted = True
                    lease.evict_array()
                if get_monotonic_ms() > start_ms + lease.eviction_timeout_ms:
                    self._leases.remove(lease)
            if not evicted:
                return
            if self.count_free_arrays() < 0:
                await asyncio.sleep(POLL_INTERVAL_MS / 1000)
