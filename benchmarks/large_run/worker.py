"""A fleet process that appends the times of its slots, passes and calls to a file of JSON lines."""

import ctypes
import platform
import sys
import time
from functools import cached_property
from pathlib import Path
from random import Random
from typing import BinaryIO

import msgspec
import numpy as np
import uvloop

from benchmarks.large_run.records import CallTime, PassTime, SlotTimes
from benchmarks.large_run.workload import get_mixed_compute_fraction
from roundledger.client import events
from roundledger.concurrency import run_concurrently
from roundledger.harness.behaviors.base import BehaviorContext
from roundledger.harness.fleet_messages import WorkerCommand
from roundledger.harness.fleet_worker import FleetWorker, serve_fleet
from roundledger.harness.scripted import HarnessEvent, ParticipantSpec, ScriptedParticipant
from roundledger.protocol.api.stripes import GET_DELTA, ByteRange
from roundledger.protocol.contributions import Slot
from roundledger.protocol.mirror import GET_MIRROR_OBJECT
from roundledger.protocol.recipe import Recipe
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport
from roundledger.training.layout import get_delta_bytes
from roundledger.training.memory import allocate_array

# With this argument, the process computes the initial weights first, as `roundledger join` does.
INITIAL_WEIGHTS_OPTION = "--initial-weights"
# With this one, each host's slots and audits share one device of the host's speed.
MIXED_FLEET_OPTION = "--mixed-fleet"
# See mallopt(3).
_MALLOC_LIMITS = {-1: 2**31 - 1, -3: 32 * 1024**2}  # M_TRIM_THRESHOLD and M_MMAP_THRESHOLD.


def map_round_memory(recipe: Recipe, host_count: int) -> None:
    """Map the next weights and every host's delta before the run, and keep them mapped.

    A virtual machine can back fresh pages at only 150 MB/s. Separate hosts would each take those
    page faults for one delta, but this process takes them for all of its hosts on one event loop.
    """
    if platform.libc_ver()[0] == "glibc":
        for parameter, value in _MALLOC_LIMITS.items():
            ctypes.CDLL(None).mallopt(parameter, value)
    indexes = range(recipe.stripe_count)
    blocks: list[object] = [b"x" * get_delta_bytes(recipe, i) for i in [*indexes] * host_count]
    blocks += [allocate_array(len(recipe.get_stripe_range(i)), np.int32) for i in indexes]


class SlotTimer:
    """The transport and the event listener of one host."""

    def __init__(self, transport: Transport, file: BinaryIO) -> None:
        self._transport = transport
        self._file = file
        self._slots: dict[Slot, SlotTimes] = {}
        self._delta_time: float | None = None

    async def call(
        self,
        node_name: str,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_ms: int,
    ) -> ReplyT:
        # `not_found` is the usual answer to an offer: it asks for the payload.
        name = "offer_stripe" if getattr(request, "omits_payload", False) else endpoint.name
        start, reply = time.time(), None
        try:
            reply = await self._transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        finally:
            seconds = time.time() - start
            byte_count = len(reply.data) if isinstance(reply, ByteRange) else 0
            self._write_record(CallTime(name, seconds, reply is not None, byte_count))
        if endpoint.name in (GET_DELTA.name, GET_MIRROR_OBJECT.name):
            self._delta_time = time.time()
        return reply

    def record_event(self, event: HarnessEvent) -> None:
        now = time.time()
        match event:
            case events.SlotStarted(slot):
                self._slots[slot] = SlotTimes(slot, started=now)
            case events.WeightsLoaded(slot) if times := self._slots.get(slot):
                times.delta_received, times.weights_verified = self._delta_time, now
            case events.HeaderSigned(header) if times := self._slots.get(header.slot):
                times.upload_started = now
            case events.SlotEnded(slot, outcome) if times := self._slots.pop(slot, None):
                times.accepted = now if outcome is events.SlotOutcome.ACCEPTED else None
                self._write_record(times)
            case events.AuditPassed(slot):
                self._write_record(PassTime(slot, now))

    def _write_record(self, record: SlotTimes | PassTime | CallTime) -> None:
        self._file.write(msgspec.json.encode(record) + b"\n")


class PacedParticipant(ScriptedParticipant):
    def install_behaviors(self, spec: ParticipantSpec, context: BehaviorContext) -> None:
        if MIXED_FLEET_OPTION in sys.argv:
            round_seconds = context.run.manifest.policy.round_ms / 1000
            seconds = round_seconds * get_mixed_compute_fraction(spec.participant_index)
            context.engine.pace = lambda _: seconds
        super().install_behaviors(spec, context)


class TimingWorker(FleetWorker):
    @cached_property
    def _times_file(self) -> BinaryIO:
        # Unbuffered, because several processes append whole lines to it.
        return Path(sys.argv[2]).open("ab", buffering=0)

    async def execute_command(self, command: WorkerCommand) -> None:
        if command.specs and INITIAL_WEIGHTS_OPTION in sys.argv:
            recipe = self._resources.program.recipe
            stripe_indexes = range(recipe.stripe_count)
            await run_concurrently(map(self._resources.compute_initial_stripe, stripe_indexes))
            map_round_memory(recipe, len(command.specs))
        await super().execute_command(command)

    def create_participant(
        self, spec: ParticipantSpec, transport: Transport
    ) -> ScriptedParticipant:
        timer = SlotTimer(transport, self._times_file)
        return PacedParticipant(
            spec, self._resources, self._pool, timer, Random(), timer.record_event
        )


if __name__ == "__main__":
    uvloop.run(serve_fleet(int(sys.argv[1]), TimingWorker))
