"""An object store that acknowledges and serves a write before it is durable, and its faults."""

import asyncio
import dataclasses
from contextlib import contextmanager

from msgspec.structs import replace

from roundledger.protocol.digests import hash_object
from roundledger.protocol.replies import UnavailableError
from roundledger.server.aggregator.store.archive import TAIL_BYTES, ObjectInfo, ObjectSummary

# The time after which the store has synced a write.
SYNC_DELAY_MS = 1_000
REPLY_DELAY_MS = 10
EVICTION_PHASE_MS = 6_000


class SimulatedArchive:
    def __init__(self, loop, sync_delay_ms):
        self._loop = loop
        self._sync_delay_ms = sync_delay_ms
        self.objects = {}
        # By key: metadata, which does not change when the content is damaged.
        self._digests = {}
        # By key: the true time from which the object survives a power loss.
        self._sync_times = {}
        self.read_keys, self.written_keys = [], []
        self.corrupts_writes = False
        # One per outage in progress: how long a request takes to fail.
        self._failure_delays_ms = []

    async def read_object(self, key, max_bytes):
        await self._wait_for_reply()
        self.read_keys.append(key)
        return self.objects[key][: max_bytes + 1] if key in self.objects else None

    async def inspect_object(self, key):
        await self._wait_for_reply()
        if not (data := self.objects.get(key)):
            return None
        summary = ObjectSummary(self._digests[key], len(data), data[-TAIL_BYTES:])
        time_ms = 1000 * int(self._loop.get_true_time())
        return ObjectInfo(summary, str(self._sync_times[key]), time_ms)

    async def delete_object(self, key):
        await self._wait_for_reply()
        self.objects.pop(key, None)

    async def write_object(self, key, data):
        await self._wait_for_reply()
        self.written_keys.append(key)
        self._digests[key] = hash_object(data)
        data = data[:-1] if self.corrupts_writes else data
        if self.objects.get(key) != data:
            self.objects[key] = bytes(data)
            self._sync_times[key] = self._loop.get_true_time() + self._sync_delay_ms / 1000

    async def list_keys(self, prefix):
        await self._wait_for_reply()
        return sorted(key for key in self.objects if key.startswith(prefix))

    def copy_objects(self):
        """Return a healthy store with the same objects."""
        archive = SimulatedArchive(self._loop, self._sync_delay_ms)
        archive.objects, archive._digests = dict(self.objects), dict(self._digests)
        archive._sync_times = dict(self._sync_times)
        return archive

    def is_durable(self, data):
        """Only a stripe's objects count. A copy of the ledger replaces no replica's disk."""
        return any(
            "/stripe-" in key and data in content and self._is_synced(key)
            for key, content in self.objects.items()
        )

    def lose_power(self, random):
        """Keep, drop or truncate each unsynced object."""
        for key in [key for key in self.objects if not self._is_synced(key)]:
            content = self.objects.pop(key)
            if random.random() < 0.4:
                self.objects[key] = random.choice([content, content[: len(content) // 2]])

    @contextmanager
    def fail_requests(self, random):
        delay_ms = random.choice([REPLY_DELAY_MS, 10_000])
        self._failure_delays_ms.append(delay_ms)
        yield
        self._failure_delays_ms.remove(delay_ms)

    def _is_synced(self, key):
        return self._sync_times[key] <= self._loop.get_true_time()

    async def _wait_for_reply(self):
        await asyncio.sleep(max([REPLY_DELAY_MS, *self._failure_delays_ms]) / 1000)
        if self._failure_delays_ms:
            raise UnavailableError("the archive does not answer")


async def stop_archive(injector):
    injector.record_fault("archive_outage")
    with injector.simulation.archive.fail_requests(injector.random):
        await injector.hold_fault()


async def cut_archive_power(injector):
    simulation, random = injector.simulation, injector.random
    names = simulation.node_names if random.random() < 0.5 else []
    injector.record_fault("archive_power_loss", names)
    simulation.archive.lose_power(random)
    if simulation.backup_archive:
        simulation.backup_archive.lose_power(random)
    injector.kill_processes(names, loses_power=True)
    with simulation.archive.fail_requests(random):
        await injector.hold_fault()
    injector.start_processes(names)


async def stop_backup_archive(injector):
    injector.record_fault("backup_archive_outage")
    with injector.simulation.backup_archive.fail_requests(injector.random):
        await injector.hold_fault()


def draw_backup_policy(configuration, random):
    """A short disk may evict its backups after a second copy, by declaration, or never."""
    if not configuration.has_archive:
        return configuration
    policy = random.choice(["second_bucket", "second_bucket", "replicated", "none"])
    settings = replace(
        configuration.aggregator_settings, is_archive_replicated=policy == "replicated"
    )
    if settings.retention_rounds:
        settings = replace(settings, archive_sums=random.random() < 0.6)
    return dataclasses.replace(
        configuration, has_backup_archive=policy == "second_bucket", aggregator_settings=settings
    )


def list_backup_faults(configuration):
    return [stop_backup_archive] * configuration.has_backup_archive


async def provoke_evictions(simulation):
    """Show every aggregator a full disk, once some of the finished run's rounds have backups."""
    await asyncio.sleep(EVICTION_PHASE_MS / 1000)
    names = [name for name in simulation.node_names if name.startswith("aggregator")]
    for name in names:
        simulation.disks[name].get_free_bytes = lambda: 0
    await asyncio.sleep(EVICTION_PHASE_MS / 1000)
    for name in names:
        del simulation.disks[name].get_free_bytes
    await asyncio.sleep(1)
