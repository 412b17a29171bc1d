"""A fleet process that appends the `SlotTimes` of its hosts to a file of JSON lines."""

import sys
import time
from pathlib import Path
from random import Random

import msgspec
import uvloop

from benchmarks.large_run.records import SlotTimes
from benchmarks.large_run.workload import get_mixed_compute_fraction
from roundledger.client import events
from roundledger.concurrency import run_concurrently
from roundledger.harness.behaviors.base import BehaviorContext
from roundledger.harness.fleet_messages import WorkerCommand
from roundledger.harness.fleet_worker import FleetWorker, serve_fleet
from roundledger.harness.scripted import HarnessEvent, ParticipantSpec, ScriptedParticipant
from roundledger.protocol.api.stripes import GET_DELTA
from roundledger.protocol.contributions import Slot
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport

# With this argument, the process computes the initial weights first, as `roundledger join` does.
INITIAL_WEIGHTS_OPTION = "--initial-weights"
# With this one, each host's slots and audits share one device of the host's speed.
MIXED_FLEET_OPTION = "--mixed-fleet"


class SlotTimer:
    """The transport and the event listener of one host."""

    def __init__(self, transport: Transport, path: Path) -> None:
        self._transport = transport
        self._path = path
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
        reply = await self._transport.call(node_name, endpoint, request, timeout_ms=timeout_ms)
        if endpoint.name == GET_DELTA.name:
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
                with self._path.open("ab") as file:
                    file.write(msgspec.json.encode(times) + b"\n")


class PacedParticipant(ScriptedParticipant):
    def install_behaviors(self, spec: ParticipantSpec, context: BehaviorContext) -> None:
        if MIXED_FLEET_OPTION in sys.argv:
            round_seconds = context.run.manifest.policy.round_ms / 1000
            seconds = round_seconds * get_mixed_compute_fraction(spec.participant_index)
            context.engine.pace = lambda _: seconds
        super().install_behaviors(spec, context)


class TimingWorker(FleetWorker):
    async def execute_command(self, command: WorkerCommand) -> None:
        if command.specs and INITIAL_WEIGHTS_OPTION in sys.argv:
            stripe_indexes = range(self._resources.program.recipe.stripe_count)
            await run_concurrently(map(self._resources.compute_initial_stripe, stripe_indexes))
        await super().execute_command(command)

    def create_participant(
        self, spec: ParticipantSpec, transport: Transport
    ) -> ScriptedParticipant:
        timer = SlotTimer(transport, Path(sys.argv[2]))
        return PacedParticipant(
            spec, self._resources, self._pool, timer, Random(), timer.record_event
        )


if __name__ == "__main__":
    uvloop.run(serve_fleet(int(sys.argv[1]), TimingWorker))
