"""Fills the open slots of a participant: its own, and those for which it is a substitute."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from roundledger.client.duties.context import ParticipantContext
from roundledger.client.duties.levels import LevelSelector, confirm_level
from roundledger.client.duties.priorities import DevicePriorities, LoadPriorities
from roundledger.client.duties.signing_history import SigningHistory
from roundledger.client.duties.uploads import Upload, UploadHedging
from roundledger.client.events import (
    HeaderSigned,
    RequestFailed,
    SlotEnded,
    SlotOutcome,
    SlotStarted,
    WeightsLoaded,
)
from roundledger.concurrency import TaskScope, get_monotonic_ms
from roundledger.protocol.amendments import get_upper_step_factor
from roundledger.protocol.api.participation import Duties
from roundledger.protocol.api.stripes import ContributionStatus
from roundledger.protocol.contributions import Header, Slot, compute_trace_commitment
from roundledger.protocol.digests import Digest
from roundledger.protocol.errors import ConfigurationError, VerificationError
from roundledger.protocol.history import CommittedRound
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.merkle import compute_merkle_root
from roundledger.protocol.replies import (
    Assignment,
    NotFoundError,
    RequestError,
    RoundClosedError,
    StaleBaseError,
)
from roundledger.protocol.takedowns import hash_exclusions
from roundledger.training.exclusions import ChunkMap
from roundledger.training.execution import Execution
from roundledger.training.weights import Weights

# News of a seal can overtake the reply to an upload. Waiting for the reply keeps the connection.
UPLOAD_GRACE_MS = 2_000
# An assignment may name wrong deltas, so one load of this many takes them from another replica.
LINK_REFRESH_ATTEMPT_COUNT = 3


def build_header(
    run_id: Digest, slot: Slot, executor_index: ParticipantIndex, execution: Execution
) -> Header:
    commitment = compute_trace_commitment(run_id, slot, execution.step_digests)
    return Header(slot, executor_index, execution.update_digest, commitment)


@dataclass
class _Job:
    slot: Slot
    assignment: Assignment
    epoch: int
    attached_deltas: tuple[memoryview, ...]
    is_upper: bool
    # The replica that told `is_upper`, until a second one has confirmed it.
    level_source_name: str | None
    task: asyncio.Task[None] | None = None
    # Set once the upload starts. A reopened slot gets the same header, and so no equivocation.
    execution: Execution | None = None
    # Of the round's amendments and the level, as `execution` applied them. A slot names neither.
    exclusions_digest: Digest = b""
    load_failure_count: int = 0
    on_weights_loaded: Callable[[], None] = lambda: None


class Host:
    def __init__(
        self,
        context: ParticipantContext,
        priorities: DevicePriorities,
        loads: LoadPriorities,
        levels: LevelSelector,
        scope: TaskScope,
        signing_history: SigningHistory | None = None,
    ) -> None:
        self._context = context
        self._priorities = priorities
        self._loads = loads
        self._levels = levels
        self._scope = scope
        self._signing_history = signing_history
        self._duties: Duties | None = None
        self._deadline_ms: float | None = None
        self._hedging = UploadHedging()
        # A finished job stays for as long as the latest duties list its slot.
        self._jobs: dict[Slot, _Job] = {}
        self._prefetch: tuple[CommittedRound, asyncio.Task[None]] | None = None
        # The base of the latest job or prefetch. None while this host is behind the rounds, when a
        # delta attached to its duties would only delay them and the download in progress.
        self.held_weights_digest: Digest | None = None

    def update_duties(self, duties: Duties) -> None:
        remaining_ms = duties.assignment.remaining_ms if duties.assignment else None
        self._deadline_ms = None if remaining_ms is None else get_monotonic_ms() + remaining_ms
        self._duties = replace(duties, deltas=())
        self._reconcile_jobs(duties)
        commit = duties.head_commit if self._context.settings.is_host else None
        if commit and not (self._prefetch and self._prefetch[0] == commit):
            if self._prefetch:
                self._prefetch[1].cancel()
            stripe_weights = [result.weights for result in commit.results]
            if self.held_weights_digest:
                self.held_weights_digest = compute_merkle_root(stripe_weights)
            self._prefetch = commit, self._scope.create_task(self._prefetch_weights(commit))

    async def _prefetch_weights(self, commit: CommittedRound) -> None:
        """Load a new lineage while computing on the old, so that the next slot is on time."""
        context = self._context
        load = partial(context.resources.weights_cache.prefetch_commit, context.downloader, commit)
        with suppress(RequestError, VerificationError):  # The next slot's load retries.
            await self._loads.load_in_background(load)

    def _reconcile_jobs(self, duties: Duties) -> None:
        context, assignment, epoch = self._context, duties.assignment, duties.position.epoch
        obsolete_jobs, self._jobs = self._jobs, {}
        for host_index in duties.open_slots:
            if assignment and (context.settings.is_host or host_index != context.participant_index):
                slot = Slot(assignment.round_number, assignment.base_digest, host_index)
                job = obsolete_jobs.pop(slot, None)
                # A round can reopen on the same base, after it refused or lost the contribution.
                if not job or (
                    not job.task
                    and (job.assignment.open_index, job.epoch) != (assignment.open_index, epoch)
                ):
                    levels, previous = duties.levels, job
                    is_upper = levels is not None and host_index in levels.upper_slots
                    level = is_upper, self._levels.source_name
                    job = _Job(slot, assignment, epoch, duties.deltas, *level)
                    if previous:
                        job.execution = previous.execution
                        job.exclusions_digest = previous.exclusions_digest
                    is_behind = self._loads.foreground_count
                    self.held_weights_digest = None if is_behind else slot.base_digest
                    deadline_time = self._deadline_ms and self._deadline_ms / 1000
                    work_factor = levels.upper_step_factor if levels and is_upper else 1
                    self._priorities.plan_slot(slot.round_number, deadline_time, work_factor)
                    job.task = self._scope.create_task(self._run_job(job))
                self._jobs[slot] = job
        for job in obsolete_jobs.values():
            # A selective rollback leaves the open round on its base, where the upload still counts.
            has_kept_base = assignment and assignment.base_digest == job.slot.base_digest
            if job.task and job.execution and (job.epoch == epoch or has_kept_base):
                asyncio.get_running_loop().call_later(UPLOAD_GRACE_MS / 1000, job.task.cancel)
            elif job.task:
                job.task.cancel()
                if not (self._jobs or job.execution):
                    self._priorities.release_slot()

    async def _run_job(self, job: _Job) -> None:
        emit_event = self._context.emit_event
        emit_event(SlotStarted(job.slot))
        try:
            is_timed = job.slot.host_index == self._context.participant_index and not job.execution
            deadline_ms = self._deadline_ms if is_timed else None
            with self._levels.time_slot(deadline_ms, job.is_upper) as job.on_weights_loaded:
                outcome = await self._fill_slot(job)
        except asyncio.CancelledError:
            emit_event(SlotEnded(job.slot, SlotOutcome.CANCELLED))
            raise
        finally:
            # A cancelled task refers to `job` through its traceback, and the cycle would keep
            # a whole version of the weights in memory.
            job.task = None
        emit_event(SlotEnded(job.slot, outcome))
        if self._duties and self._duties.position.epoch != job.epoch:
            self._reconcile_jobs(self._duties)
        if outcome not in (SlotOutcome.ACCEPTED, SlotOutcome.SUPERSEDED):
            self._scope.create_task(self._repeat_refused_job(job))

    async def _repeat_refused_job(self, job: _Job) -> None:
        """Upload again if the duties still list the slot after one round length.

        The refusal may have come from a wrong value in one aggregator, and the round may need
        this slot for its seal.
        """
        await asyncio.sleep(self._context.resources.round_ms / 1000)
        if self._jobs.get(job.slot) is job:
            job.task = self._scope.create_task(self._run_job(job))

    async def _fill_slot(self, job: _Job) -> SlotOutcome:
        context = self._context
        execution = await self._compute_update(job)
        if self._deadline_ms is not None:
            self._priorities.expect_slot(self._deadline_ms / 1000)
            context.downloader.prefetch_deltas(job.slot.round_number, self._get_remaining_ms())
        header = build_header(context.run.run_id, job.slot, context.participant_index, execution)
        if refusal := await self._register_header(header, job):
            context.emit_event(RequestFailed(refusal))
            return SlotOutcome.INVALID
        is_named = job.exclusions_digest != hash_exclusions(())
        signed_header = context.sign_statement(header, job.exclusions_digest if is_named else None)
        context.record_signed_trace(header, execution)
        context.emit_event(HeaderSigned(header))
        start_ms = get_monotonic_ms()
        upload = Upload(
            context.session,
            context.run.manifest,
            signed_header,
            execution,
            self._get_remaining_ms,
            round_ms=context.resources.round_ms,
            hedging=self._hedging,
        )
        try:
            status = await upload.deliver_update()
        except RoundClosedError:
            return SlotOutcome.LATE
        except StaleBaseError:
            return SlotOutcome.STALE_BASE
        except RequestError as error:
            context.emit_event(RequestFailed(f"the update was refused: {error}"))
            return SlotOutcome.INVALID
        finally:
            self._priorities.upload_seconds = (get_monotonic_ms() - start_ms) / 1000
        is_superseded = status is ContributionStatus.SUPERSEDED
        return SlotOutcome.SUPERSEDED if is_superseded else SlotOutcome.ACCEPTED

    async def _register_header(self, header: Header, job: _Job) -> str | None:
        """Return why `header` must not be signed, if it must not."""
        history = self._signing_history
        try:
            if not history or await history.register_header(header, job.exclusions_digest):
                return None
        except ConfigurationError as error:
            return str(error)
        return (
            f"this key signed another result for host {job.slot.host_index} in round "
            f"{job.slot.round_number}; the program is not deterministic, or memory is faulty"
        )

    async def _compute_update(self, job: _Job) -> Execution:
        """Compute again unless two replicas confirm the amendments and the level it applied."""
        retry = self._context.retry_computation
        fetch_digest = partial(self._fetch_exclusions_digest, job)
        while not (job.execution and job.exclusions_digest == await retry(fetch_digest)):
            job.execution = None
            # The confirmation takes a round trip and needs a leader, so it overlaps the work.
            async with TaskScope() as scope:
                confirmation = scope.create_task(retry(fetch_digest))
                execution = await retry(partial(self._attempt_slot, job))
                await confirmation
            job.execution = execution
        return job.execution

    async def _fetch_exclusions_digest(self, job: _Job) -> Digest:
        session, exclusions = self._context.session, self._context.resources.exclusions
        slot, source_name = job.slot, job.level_source_name
        amendments = await exclusions.fetch_amendments(session, slot.round_number)
        amendments = amendments.select_round(slot.round_number)
        if source_name is not None and get_upper_step_factor(amendments.training) > 1:
            job.is_upper = await confirm_level(session, slot, job.is_upper, source_name)
            job.level_source_name = None
        return amendments.select_level(slot.round_number, job.is_upper).compute_digest()

    async def _attempt_slot(self, job: _Job) -> Execution:
        context = self._context
        weights = await self._load_weights(job)
        context.emit_event(WeightsLoaded(job.slot))
        job.on_weights_loaded()
        resources, slot = context.resources, job.slot
        known = await resources.exclusions.predict_amendments(context.session, slot.round_number)
        amendments = known.select_level(slot.round_number, job.is_upper)
        chunk_map = ChunkMap(amendments, slot.round_number)
        job.exclusions_digest = amendments.compute_digest()
        byte_ranges = chunk_map.list_ranges(resources.program, slot)
        dataset = await resources.load_mapped_ranges(context.downloader, chunk_map, byte_ranges)
        execution = await context.runner.execute_slot(job.slot, weights, dataset)
        if error := execution.declared_error:
            context.emit_event(RequestFailed(f"the update is zero: the program declared {error}"))
        return execution

    async def _load_weights(self, job: _Job) -> Weights:
        context, assignment = self._context, job.assignment
        cache, downloader = context.resources.weights_cache, context.downloader
        try:
            with self._loads.load_in_foreground():
                if (job.load_failure_count + 1) % LINK_REFRESH_ATTEMPT_COUNT:
                    return await cache.load_assignment(downloader, assignment, job.attached_deltas)
                context.session.suspect_preferred_replica()
                base_round = assignment.round_number - 1
                return await cache.load_weights(downloader, base_round, assignment.stripe_weights)
        except (NotFoundError, VerificationError):
            job.load_failure_count += 1
            raise
        finally:
            job.attached_deltas = ()

    def _get_remaining_ms(self) -> float:
        if self._deadline_ms is None:
            return self._context.resources.round_ms
        return self._deadline_ms - get_monotonic_ms()
