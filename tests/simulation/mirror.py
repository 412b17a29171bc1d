"""A public bucket behind a CDN that caches every answer, its faults, and the checks of its use."""

import asyncio
import dataclasses
import re
from collections import Counter
from contextlib import contextmanager

from msgspec.structs import replace

from roundledger.protocol.api.stripes import ByteRange
from roundledger.protocol.digests import hash_object
from roundledger.protocol.mirror import GET_MIRROR_OBJECT
from roundledger.protocol.replies import NotFoundError, Position, UnavailableError
from roundledger.protocol.rpc import Service
from roundledger.server.aggregator.settings import MirrorSettings
from tests.simulation.archive import SYNC_DELAY_MS, SimulatedArchive
from tests.simulation.checkers import require_condition
from tests.simulation.patching import replace_attribute

MIRROR_SETTINGS = MirrorSettings(
    "https://s3.invalid", "mirror", public_url="https://cdn.invalid/mirror/"
)
CDN_FAULTS = ("refusal", "silence", "delay", "wrong_bytes", "short_bytes", "not_found")


class SimulatedMirror(SimulatedArchive):
    def __init__(self, network, run_id):
        super().__init__(network.loop, SYNC_DELAY_MS)
        self.url = f"{MIRROR_SETTINGS.public_url}{run_id.hex()}"
        self._prefix = f"{run_id.hex()}/"
        # By key. None is a cached 404.
        self.cached_objects = {}
        self.cdn_faults = []
        self.falsified_digests = set()
        # By kind of object.
        self.served_counts = Counter()
        service = Service(lambda: Position(0, 0))
        service.bind(GET_MIRROR_OBJECT, self._serve_object)
        network.attach(self.url, service)

    async def write_object(self, key, data):
        is_probe = re.fullmatch(rf"{self._prefix}probe-\d+", key)
        is_valid = is_probe or "-index-" in key or hash_object(data).hex() in key
        require_condition(bool(is_valid), "mirror", "%s has other bytes", key)
        await super().write_object(key, data)

    @contextmanager
    def disturb_cdn(self, fault):
        self.cdn_faults.append(fault)
        yield
        self.cdn_faults.remove(fault)

    async def _serve_object(self, request):
        key, faults = self._prefix + request.object_name, self.cdn_faults
        require_condition(key in self.written_keys, "mirror", "%s precedes its upload", key)
        data = self.cached_objects.setdefault(key, self.objects.get(key))
        await asyncio.sleep(3600 if "silence" in faults else 10 if "delay" in faults else 0)
        if "refusal" in faults:
            raise UnavailableError("HTTP status 403")
        if data is None or "not_found" in faults:
            raise NotFoundError("HTTP status 404")
        if "wrong_bytes" in faults:
            data = data[::-1]
            self.falsified_digests.add(hash_object(data))
        data = data[:-1] if "short_bytes" in faults else data
        self.served_counts[request.object_name.split("-")[3]] += 1
        return ByteRange(memoryview(data)[request.offset :][: request.max_bytes], len(data))


def attach_mirror(simulation):
    """The replicas then attach no delta, as for a large model."""
    if simulation.aggregator_settings.mirror:
        simulation.aggregator_settings = simulation.aggregator_settings.sign_mirror(
            simulation.run.run_id, simulation.keyed_run.owner_key
        )
        simulation.mirror = SimulatedMirror(simulation.network, simulation.run.run_id)
        limit = "server.replica.api.attached_deltas:MAX_ATTACHED_PARAMETER_COUNT"
        run_scenario = simulation.run_scenario

        def run_without_attachments(scenario):
            with replace_attribute(limit, lambda _: 0):
                return run_scenario(scenario)

        simulation.run_scenario = run_without_attachments


def add_mirror(configuration, random):
    settings = replace(configuration.aggregator_settings, mirror=MIRROR_SETTINGS)
    return dataclasses.replace(configuration, aggregator_settings=settings)


async def disturb_cdn(injector):
    fault = injector.random.choice(CDN_FAULTS)
    injector.record_fault("mirror_cdn_fault", fault)
    with injector.simulation.mirror.disturb_cdn(fault):
        await injector.hold_fault()


async def stop_mirror(injector):
    mirror = injector.simulation.mirror
    injector.record_fault("mirror_outage")
    mirror.lose_power(injector.random)
    with mirror.fail_requests(injector.random), mirror.disturb_cdn("refusal"):
        await injector.hold_fault()


async def count_mirror_reads(simulation):
    for kind in simulation.mirror.served_counts:
        simulation.monitor.counts[f"mirrored_{kind}"] += 1
