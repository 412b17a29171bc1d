"""A real participant with behaviours installed. It runs in a fleet and in the simulator alike."""

import asyncio
from collections.abc import Callable
from random import Random

from msgspec import Struct

from roundledger.client.duties.context import ParticipantSettings, RunResources
from roundledger.client.duties.participant import Departure, Participant
from roundledger.client.enrollment.invitation import Invitation
from roundledger.client.events import Event, ParticipantEvent
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.runner import ProgramRunner
from roundledger.concurrency import TaskScope
from roundledger.harness.behaviors import AnyBehavior
from roundledger.harness.behaviors.base import (
    BehaviorContext,
    FakeCreated,
    ForgeryAnswered,
    TransportWrapper,
)
from roundledger.protocol.digests import hash_values
from roundledger.protocol.enrollment import build_enrollment
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.rpc import Transport
from roundledger.protocol.signatures import SigningKey


class ParticipantEnded(Event, frozen=True):
    # None if the participant was stopped, by a command or by a behaviour.
    departure: Departure | None


HarnessEvent = ParticipantEvent | FakeCreated | ForgeryAnswered | ParticipantEnded


class ParticipantSpec(Struct, frozen=True):
    """Starting a spec again restarts the participant; starting it twice at once clones its key."""

    invitation: Invitation
    # Later behaviours wrap earlier ones.
    behaviors: tuple[AnyBehavior, ...] = ()
    settings: ParticipantSettings = ParticipantSettings()
    # For the participant's HTTP transport in a fleet. None: no limit.
    upload_bytes_per_second: float | None = None
    download_bytes_per_second: float | None = None
    # In a fleet, a `LeanParticipant` runs it. That ignores behaviours and limits.
    is_lean: bool = False

    @property
    def participant_index(self) -> ParticipantIndex:
        return self.invitation.invite.body.participant_index

    def derive_signing_key(self) -> SigningKey:
        return SigningKey(
            hash_values("harness-key", self.invitation.invite_key_seed, self.participant_index)
        )


class _PausableTransport(TransportWrapper):
    def __init__(self, context: BehaviorContext) -> None:
        super().__init__(context)
        self.running_event = asyncio.Event()
        self.running_event.set()

    async def intercept_request(self, node_name: str, request: object) -> None:
        await self.running_event.wait()

    async def intercept_reply(self, node_name: str, request: object, reply: object) -> None:
        await self.running_event.wait()


class ScriptedParticipant:
    def __init__(
        self,
        spec: ParticipantSpec,
        resources: RunResources,
        pool: ComputeEngine,
        transport: Transport,
        random: Random,
        on_event: Callable[[HarnessEvent], None],
    ) -> None:
        self.resources = resources
        self._on_event = on_event
        self._task: asyncio.Task[None] | None = None
        signing_key = spec.derive_signing_key()
        engine = ComputeEngine(spec.settings.max_parallel_audits, parent=pool)
        context = BehaviorContext(
            resources=resources,
            pool=pool,
            engine=engine,
            participant_index=spec.participant_index,
            signing_key=signing_key,
            random=random,
            transport=transport,
            runner=ProgramRunner(resources.program, engine),
            emit_event=on_event,
            stop_participant=self.stop,
            audit_contribution=lambda *slot: self.participant.audit_contribution(*slot),
        )
        context.transport = self._pausable_transport = _PausableTransport(context)
        self.install_behaviors(spec, context)
        self._jobs = context.jobs
        invite_key = SigningKey(spec.invitation.invite_key_seed)
        self.participant: Participant = Participant(
            resources,
            build_enrollment(resources.run, spec.invitation.invite, invite_key, signing_key),
            signing_key,
            spec.settings,
            transport=context.transport,
            engine=engine,
            runner=context.runner,
            random=random,
            on_event=on_event,
        )

    def install_behaviors(self, spec: ParticipantSpec, context: BehaviorContext) -> None:
        for behavior in spec.behaviors:
            behavior.install_wrappers(context)

    async def run(self) -> None:
        """Run as a task of its own, which `stop` cancels."""
        self._task = asyncio.current_task()
        try:
            async with TaskScope() as scope:
                for job in self._jobs:
                    scope.create_task(job())
                departure = await self.participant.run()
        except asyncio.CancelledError:
            self._on_event(ParticipantEnded(None))
            raise
        self._on_event(ParticipantEnded(departure))

    def stop(self) -> None:
        if self._task:
            self._task.cancel()

    def pause(self) -> None:
        """Hold back every request and reply until `resume`."""
        self._pausable_transport.running_event.clear()

    def resume(self) -> None:
        self._pausable_transport.running_event.set()
