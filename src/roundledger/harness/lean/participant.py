"""One lean host or auditor."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Protocol

from roundledger.client.calls.groups import MIN_REFRESH_INTERVAL_MS
from roundledger.client.duties.context import RunResources
from roundledger.client.duties.host import build_header
from roundledger.client.duties.participant import Departure
from roundledger.client.events import Enrolled, RequestFailed, ServersChanged, WeightsLoaded
from roundledger.client.execution.compute import ComputeJob, Purpose
from roundledger.concurrency import TaskScope, get_monotonic_ms, run_concurrently
from roundledger.harness.lean.calls import NodeCaller
from roundledger.harness.lean.device import Device, Job
from roundledger.harness.scripted import HarnessEvent, ParticipantEnded, ParticipantSpec
from roundledger.protocol.api import participation as api
from roundledger.protocol.api import stripes
from roundledger.protocol.api.common import MAX_WAIT_MS, Read
from roundledger.protocol.api.reads import GET_RUN
from roundledger.protocol.audits import AuditPass, compute_knowledge_digest, get_claimed_result
from roundledger.protocol.contributions import Slot, hash_header
from roundledger.protocol.digests import Digest
from roundledger.protocol.enrollment import build_enrollment
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.groups import format_aggregator_names
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import (
    Assignment,
    NotFoundError,
    RequestError,
    UnavailableError,
    WrongNodeError,
)
from roundledger.protocol.rpc import Endpoint, ReplyT, RequestT, Transport
from roundledger.protocol.signatures import SigningKey
from roundledger.training.execution import Execution, execute_contribution
from roundledger.training.program import Program
from roundledger.training.weights import Weights

# A poll ends this share of a round after the deadline, which reveals a silent replica.
POLL_SLACK_ROUND_FRACTION = 3 / 4
MIN_ACCEPTANCE_WAIT_ROUND_FRACTION = 1 / 4


class _RealClientNeededError(Exception):
    """The duties need a dispute, a challenge or the run's exclusions."""


class Pace(Protocol):
    """The speed and the absences of a participant."""

    def get_job_seconds(self, job: ComputeJob) -> float: ...

    def is_offline(self, round_number: int) -> bool: ...


class InstantPace:
    def get_job_seconds(self, job: ComputeJob) -> float:
        return 0

    def is_offline(self, round_number: int) -> bool:
        return False


def check_program(program: Program) -> None:
    if program.reads_weights or program.get_data_ranges(1, 0):
        raise ConfigurationError(
            f"lean clients need a program that reads neither weights nor data, such as "
            f"'synthetic', not {program.recipe.program.name!r}"
        )


class LeanParticipant:
    def __init__(
        self,
        spec: ParticipantSpec,
        resources: RunResources,
        transport: Transport,
        random: Random,
        on_event: Callable[[HarnessEvent], None],
        pace: Pace,
    ) -> None:
        self._spec = spec
        self._resources = resources
        self._run_id, self._manifest = resources.run.run_id, resources.run.manifest
        self._index = spec.participant_index
        self._key = spec.derive_signing_key()
        self._on_event = on_event
        self._pace = pace
        self._round_ms = self._manifest.policy.round_ms
        self._caller = NodeCaller(transport, self._round_ms, random, self._report_failure)
        self._replica_names = resources.replica_names
        self._groups = list(map(format_aggregator_names, self._manifest.stripe_groups))
        self._groups_read_ms = -math.inf
        self._node_order_number = 0
        self._scope = TaskScope()
        self._device = Device(lambda jobs: self._scope.create_task(self._answer_jobs(jobs)))
        # By slot or contribution id, in order of urgency.
        self._jobs: dict[Slot | int, Job] = {}
        self._assignment: Assignment | None = None
        self._deadline_ms = self._highest_round = 0
        self._held_digest: Digest | None = None

    async def run(self) -> Departure | None:
        """Return None if a real client must continue with this key."""
        try:
            async with self._scope:
                await self._enroll_key()
                departure = await self._poll_duties()
        except _RealClientNeededError:
            return None
        finally:
            self._device.replace_jobs(())
        self._on_event(ParticipantEnded(departure))
        return departure

    def _report_failure(self, error: RequestError) -> None:
        self._on_event(RequestFailed(str(error)))

    async def _call_replica(
        self, endpoint: Endpoint[RequestT, ReplyT], request: RequestT
    ) -> ReplyT:
        # The quotient spreads one aggregator's clients over all replicas.
        affinity = self._index // len(self._replica_names)
        return await self._caller.call(self._replica_names, affinity, endpoint, request)

    async def _call_group(
        self,
        stripe_index: int,
        affinity: int,
        endpoint: Endpoint[RequestT, ReplyT],
        request: RequestT,
    ) -> ReplyT:
        names = self._groups[stripe_index]
        return await self._caller.call(names, affinity, endpoint, request, self._refresh_groups)

    async def _refresh_groups(self, error: UnavailableError) -> None:
        """Copies of stripes move only in a run whose nodes or groups the owner has changed."""
        is_due = get_monotonic_ms() >= self._groups_read_ms + MIN_REFRESH_INTERVAL_MS
        if isinstance(error, WrongNodeError) or (self._node_order_number and is_due):
            self._groups_read_ms = get_monotonic_ms()
            reply = await self._call_replica(GET_RUN, Read(min_log_index=self._caller.log_index))
            for names, indexes in zip(self._groups, reply.stripe_groups, strict=False):
                names[:] = format_aggregator_names(indexes)

    async def _enroll_key(self) -> None:
        invitation = self._spec.invitation
        invite_key = SigningKey(invitation.invite_key_seed)
        enrollment = build_enrollment(self._resources.run, invitation.invite, invite_key, self._key)
        await self._call_replica(api.ENROLL, api.EnrollRequest(enrollment))
        self._on_event(Enrolled(self._index))

    async def _poll_duties(self) -> Departure:
        settings, invite = self._spec.settings, self._spec.invitation.invite.body
        capacity = settings.audit_capacity if settings.is_auditor and invite.is_auditor else 0
        presence = api.Presence(self._index, capacity, settings.accepts_substitution)
        signed_presence, version, wait_ms = self._key.sign(self._run_id, presence), None, 0
        while True:
            request = api.PollRequest(
                signed_presence, self._caller.log_index, version, wait_ms, self._held_digest
            )
            duties = await self._call_replica(api.POLL_DUTIES, request)
            if duties.disputes or duties.exclusions_digest:
                raise _RealClientNeededError
            if duties.is_convicted or duties.is_run_complete:
                return Departure.CONVICTED if duties.is_convicted else Departure.RUN_COMPLETE
            if duties.node_order_number != self._node_order_number:
                self._node_order_number = duties.node_order_number
                self._on_event(ServersChanged())
            self._caller.busy_node_name = duties.busy_replica_name
            self._assignment = assignment = duties.assignment
            remaining_ms = (assignment and assignment.remaining_ms) or 0
            self._deadline_ms = get_monotonic_ms() + remaining_ms
            version = duties.version
            wait_ms = min(
                MAX_WAIT_MS, remaining_ms + int(POLL_SLACK_ROUND_FRACTION * self._round_ms)
            )
            if assignment and assignment.round_number > self._highest_round:
                self._highest_round = assignment.round_number
                if self._pace.is_offline(assignment.round_number):
                    self._device.replace_jobs(())
                    await asyncio.sleep(remaining_ms / 1000)
                    wait_ms = 0
                    continue
            await self._update_jobs(duties)

    async def _update_jobs(self, duties: api.Duties) -> None:
        listed: list[tuple[Slot | int, Slot, api.AuditTask | None]] = []
        if (assignment := duties.assignment) and duties.open_slots:
            await self._load_base(assignment, bool(duties.deltas))
            for host_index in duties.open_slots:
                slot = Slot(assignment.round_number, assignment.base_digest, host_index)
                if host_index != self._index or self._fills_own_slot(slot):
                    listed.append((slot, slot, None))
        listed += [(task.contribution_id, task.header.body.slot, task) for task in duties.audits]
        previous_jobs, self._jobs = self._jobs, {}
        for key, slot, audit in listed:
            if (job := previous_jobs.get(key)) is None:
                purpose = Purpose.AUDIT if audit else Purpose.SLOT
                job = Job(slot, audit, self._pace.get_job_seconds(ComputeJob(purpose, slot)))
            elif duties.position.log_index > job.answer_index:
                job = Job(slot, audit, 0)
            self._jobs[key] = job
        self._device.replace_jobs(list(self._jobs.values()))

    def _fills_own_slot(self, slot: Slot) -> bool:
        """A host that was offline skips the round, even if a rollback reopens it."""
        return self._spec.settings.is_host and not self._pace.is_offline(slot.round_number)

    async def _load_base(self, assignment: Assignment, has_deltas: bool) -> None:
        """Transfer the latest delta, as a real host does, but neither verify nor apply it."""
        if self._held_digest == assignment.base_digest:
            return
        self._held_digest = assignment.base_digest
        for index, digest in enumerate(() if has_deltas else assignment.stripe_deltas):
            request = stripes.ObjectRead(index, RoundNumber(assignment.round_number - 1), digest)
            with suppress(NotFoundError):  # A rollback has abandoned it.
                await self._call_group(index, self._index, stripes.GET_DELTA, request)
        slot = Slot(assignment.round_number, assignment.base_digest, self._index)
        self._on_event(WeightsLoaded(slot))

    def _execute_slot(self, slot: Slot, stripe_weights: tuple[Digest, ...]) -> Execution:
        resources = self._resources
        weights = Weights(stripe_weights)
        return execute_contribution(resources.program, slot, weights, resources.dataset)

    async def _answer_jobs(self, jobs: list[Job]) -> None:
        answers = [self._upload_update(job) for job in jobs if not job.audit]
        if audits := [job.audit for job in jobs if job.audit]:
            answers.append(self._submit_passes(audits))
        await run_concurrently(answers)
        for job in jobs:
            job.answer_index = self._caller.log_index

    async def _submit_passes(self, audits: list[api.AuditTask]) -> None:
        run_id, passes = self._run_id, []
        for task in audits:
            header = task.header.body
            execution = self._execute_slot(header.slot, task.stripe_weights)
            if execution.compute_result(run_id, header.slot) != get_claimed_result(header):
                raise _RealClientNeededError
            knowledge = compute_knowledge_digest(run_id, self._index, execution.step_digests)
            body = AuditPass(
                self._index, task.contribution_id, hash_header(run_id, header), knowledge
            )
            passes.append(api.PresentedPass(self._key.sign(run_id, body), execution.step_digests))
        try:
            for start in range(0, len(passes), api.MAX_PASSES_PER_REQUEST):
                batch = tuple(passes[start : start + api.MAX_PASSES_PER_REQUEST])
                request = api.PassesRequest(batch, self._caller.log_index)
                await self._call_replica(api.SUBMIT_PASSES, request)
        except RequestError as error:
            self._report_failure(error)

    async def _upload_update(self, job: Job) -> None:
        slot, assignment = job.slot, self._assignment
        if assignment is None or assignment.base_digest != slot.base_digest:
            return
        execution = self._execute_slot(slot, assignment.stripe_weights)
        header = build_header(self._run_id, slot, self._index, execution)
        signed_header, tree = (
            self._key.sign(self._run_id, header),
            MerkleTree(execution.stripe_digests),
        )
        payloads, attempt_count = execution.stripe_payloads, 0
        # The duties that follow show the host what a refusal means.
        with suppress(RequestError):
            while not attempt_count or self._jobs.get(slot) is job:
                for offset in range(len(payloads)):
                    index = (self._index + offset) % len(payloads)
                    request = stripes.StripeUpload(
                        signed_header,
                        tree.build_proof(index),
                        memoryview(payloads[index]),
                        self._caller.log_index,
                        self._choose_acceptance_wait_ms() if offset == len(payloads) - 1 else 0,
                    )
                    affinity = self._index + attempt_count
                    reply = await self._call_group(index, affinity, stripes.UPLOAD_STRIPE, request)
                    if reply.status is not stripes.ContributionStatus.STORED:
                        return
                attempt_count += 1

    def _choose_acceptance_wait_ms(self) -> int:
        remaining_ms = self._deadline_ms - get_monotonic_ms()
        return min(
            MAX_WAIT_MS, max(remaining_ms, int(MIN_ACCEPTANCE_WAIT_ROUND_FRACTION * self._round_ms))
        )
