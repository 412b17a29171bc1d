"""One participant: it enrolls, polls for its duties and hands each to the role that performs it.

Contributions and signatures are deterministic, so a restarted or cloned participant signs the same
bytes again. Only a plug-in, which may have a defect, needs a `SigningHistory`.
"""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress
from enum import StrEnum
from random import Random

from msgspec.structs import replace

from roundledger.client.calls.call_schedule import MAX_BACKOFF_MS
from roundledger.client.calls.reader import Reader
from roundledger.client.calls.session import DEFAULT_SUSPICION_MS, Session
from roundledger.client.download.transfers import Downloader
from roundledger.client.duties.auditor import (
    Auditor,
    ChallengeOutcome,
    audit_contribution,
    fetch_challenge_outcome,
)
from roundledger.client.duties.context import ParticipantContext, ParticipantSettings, RunResources
from roundledger.client.duties.host import Host
from roundledger.client.duties.levels import LevelSelector
from roundledger.client.duties.polling import DutyPoller
from roundledger.client.duties.priorities import DevicePriorities, LoadPriorities
from roundledger.client.duties.responder import DisputeResponder
from roundledger.client.duties.signing_history import SigningHistory
from roundledger.client.events import (
    DisputeJoined,
    Enrolled,
    ParticipantEvent,
    ProgressChanged,
    RequestFailed,
    ServersChanged,
)
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.mismatch_reports import is_mismatch_shared
from roundledger.client.execution.reference import ReferenceMismatchError, verify_against_references
from roundledger.client.execution.runner import ProgramRunner, SlotRunner
from roundledger.client.successors.restores import LedgerRestoredError, RestoreWatcher
from roundledger.concurrency import TaskScope, get_monotonic_ms
from roundledger.network.bandwidth import BandwidthLimit
from roundledger.protocol.api.participation import ENROLL, Duties, EnrollRequest, Presence
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.identifiers import (
    ParticipantIndex,
)
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.orders import HandOver
from roundledger.protocol.probation import ProbationStatus
from roundledger.protocol.replies import EpochSupersededError, InvalidRequestError, NotFoundError
from roundledger.protocol.rpc import Transport
from roundledger.protocol.signatures import SigningKey
from roundledger.training.dataset import Dataset
from roundledger.training.execution import Execution
from roundledger.training.registry import is_built_in
from roundledger.training.weights import Weights

# A silent machine costs a host three hedge delays: the end of a poll's wait, the poll's hedge
# and the delta's hedge. See journal/client-hedging.md.
HEDGE_ROUND_FRACTION = 1 / 50
MIN_HEDGE_MS = 50
MAX_HEDGE_MS = 3_000
# A busy replica answers its share of a fleet at this rate. Earlier hedges multiply the requests.
POLLS_PER_REPLICA_MS = 2
# The initial hosts may all enroll at once, and each enrollment is a ledger entry.
ENROLLMENT_HEDGE_MS_PER_HOST = 2
# A shorter suspicion would send the first delta read of every round to the same dead machine.
MIN_SUSPICION_ROUNDS = 4
# After an outage, the deadline approaches again while a host still waits for its next attempt.
MAX_BACKOFF_ROUND_FRACTION = 1 / 10
# A check of references can take 24 executions, so the interval between two doubles up to this.
MAX_CHECK_INTERVAL_ROUNDS = 32
# After the verdict, `answer_disputes` waits for a question for the greater of this time and this
# multiple of its audit's time. The opponent needs about one execution for its first move.
MIN_GAME_WAIT_MS, GAME_WAIT_AUDIT_FACTOR = 10_000, 4


class _ReferenceLostError(RoundledgerError):
    """The owner may have removed a reference's data since it was drawn, so draw again."""


class Departure(StrEnum):
    """Why a participant has nothing more to do."""

    RUN_COMPLETE = "run_complete"
    CONVICTED = "convicted"
    # `Participant.run` never returns it: `join_run` raises `KeyRefusedError`.
    REFUSED = "refused"


def compute_min_hedge_ms(
    manifest: Manifest, host_count: int = 0, amended_round_ms: int | None = None
) -> float:
    policy = manifest.policy
    round_ms = amended_round_ms or policy.round_ms
    poll_count = max(host_count, policy.start_host_count) / len(manifest.replica_keys)
    hedge_ms = max(round_ms * HEDGE_ROUND_FRACTION, poll_count / POLLS_PER_REPLICA_MS)
    return min(MAX_HEDGE_MS, max(MIN_HEDGE_MS, hedge_ms))


def _configure_session(
    session: Session, manifest: Manifest, round_ms: int, host_count: int
) -> None:
    session.min_hedge_ms = compute_min_hedge_ms(manifest, host_count, round_ms)
    session.suspects.suspicion_ms = max(DEFAULT_SUSPICION_MS, MIN_SUSPICION_ROUNDS * round_ms)
    session.max_backoff_ms = min(MAX_BACKOFF_MS, MAX_BACKOFF_ROUND_FRACTION * round_ms)


class Participant:
    """It reaches the network only through `transport` and computes only on `engine`."""

    def __init__(
        self,
        resources: RunResources,
        enrollment: Enrollment,
        signing_key: SigningKey,
        settings: ParticipantSettings,
        *,
        transport: Transport,
        engine: ComputeEngine,
        runner: SlotRunner,
        random: Random,
        on_event: Callable[[ParticipantEvent], None],
        signing_history: SigningHistory | None = None,
        download_limit: BandwidthLimit | None = None,
    ) -> None:
        manifest, index = resources.run.manifest, enrollment.invite.body.fixed_index
        session = Session(transport, resources.replica_names, random, affinity=index)
        _configure_session(session, manifest, manifest.policy.round_ms, 0)
        session.on_retry = self._report_failure
        downloader = Downloader(session, manifest, download_limit)
        settings = replace(settings, is_host=settings.is_host and enrollment.invite.body.is_host)
        self._context = ParticipantContext(
            resources,
            settings,
            index or ParticipantIndex(0),
            signing_key,
            session,
            downloader,
            engine,
            runner,
            on_event,
        )
        self.run_id = resources.run.run_id
        self.manifest = manifest
        # Set when `run` returns, if the run has a successor.
        self.handover: HandOver | None = None
        self._enrollment = enrollment
        self._is_release_known = (
            is_built_in(manifest.recipe.program.name) and resources.program.device == "cpu"
        )
        self._signing_history = signing_history
        self._is_auditor = settings.is_auditor and enrollment.invite.body.is_auditor
        self._progress: ProgressChanged | None = None
        self._node_order_number = 0
        # The duration of the latest `audit_contribution`.
        self._audit_ms = 0
        self._watcher = RestoreWatcher(self._context)
        self._dispute_tasks: dict[Header, tuple[DisputeResponder, asyncio.Task[None]]] = {}

    @property
    def participant_index(self) -> ParticipantIndex:
        """Valid after `enroll`, which `join_run` has called."""
        return self._context.participant_index

    async def enroll(self) -> None:
        """Redeem the invite. Raise `InvalidRequestError` if another key has redeemed it."""
        await self._watcher.repeat_after_restores(self._enroll_key)

    async def is_key_enrolled(self) -> bool:
        """An attempt whose reply was lost may have enrolled the key before another was refused."""
        context = self._context
        try:
            reply = await Reader(context.session).fetch_invited_participant(
                self._enrollment.invite.body
            )
        except NotFoundError:
            return False
        return reply.public_key == context.signing_key.public_key

    async def run(self) -> Departure:
        """Enroll and work until there is nothing more to do. Outages are retried without limit."""
        return await self._watcher.repeat_after_restores(self._perform_duties)

    async def audit_contribution(self, round_number: int, host_index: ParticipantIndex) -> bool:
        """Re-execute any contribution, final or not. If it is wrong, challenge it and return False.

        The participant must be an enrolled auditor with no other challenge of its choice open.
        """

        async def audit_slot() -> bool:
            await self._verify_release(is_required=True)
            self._context.resources.exclusions.request_confirmation()
            start_ms = get_monotonic_ms()
            is_correct = await audit_contribution(self._context, round_number, host_index)
            self._audit_ms = get_monotonic_ms() - start_ms
            return is_correct

        return await self._watcher.repeat_after_restores(audit_slot)

    async def answer_disputes(self) -> None:
        """Answer the referees until no dispute involves this participant. `run` does this too.

        A silent challenger holds finality for a move timeout, and the verdict has no fraud proof.
        """
        await self._watcher.repeat_after_restores(self._answer_disputes)

    async def fetch_challenge_outcome(self, header: Header) -> ChallengeOutcome:
        """Return the ledger's verdict on a header of `ChallengeOpened`, after `answer_disputes`."""
        return await fetch_challenge_outcome(self._context, header)

    async def _enroll_key(self) -> bool:
        """Return False if the participant must not sign anything yet."""
        may_sign = await self._check_references()
        _, reply = await self._context.session.select_replica(
            ENROLL,
            EnrollRequest(self._enrollment),
            hedge_ms=ENROLLMENT_HEDGE_MS_PER_HOST * self.manifest.policy.start_host_count,
            refusal_types=(InvalidRequestError,),
        )
        if self._enrollment.invite.body.fixed_index is None:
            self._context.participant_index = reply.participant_index
            self._context.session.set_affinity(reply.participant_index)
        return may_sign

    async def _perform_duties(self) -> Departure:
        may_sign, round_count = await self._enroll_key(), 1
        self._context.emit_event(Enrolled(self.participant_index))
        while not may_sign:
            await asyncio.sleep(round_count * self._context.resources.round_ms / 1000)
            round_count = min(2 * round_count, MAX_CHECK_INTERVAL_ROUNDS)
            may_sign = await self._check_references()
        with self._context.downloader:
            async with TaskScope() as scope:
                return await self._poll_duties(scope)

    async def _fetch_duties(self, poller: DutyPoller, held_digest: Digest | None) -> Duties:
        context, policy = self._context, self.manifest.policy
        try:
            duties = await poller.fetch_duties(held_digest)
        except InvalidRequestError as error:
            if poller.source_name:  # The ledger has accepted this key's polls before.
                raise LedgerRestoredError(f"the ledger refuses the poll ({error})") from error
            raise
        resources = context.resources
        resources.exclusions.observe_duties(duties, poller.source_name)
        self._watcher.observe_duties(duties)
        if duties.node_order_number != self._node_order_number:
            self._node_order_number = duties.node_order_number
            context.emit_event(ServersChanged())
        resources.round_ms = context.downloader.round_ms = duties.round_ms or policy.round_ms
        resources.move_timeout_ms = duties.move_timeout_ms or policy.move_timeout_ms
        _configure_session(context.session, self.manifest, resources.round_ms, duties.host_count)
        return duties

    async def _answer_disputes(self) -> None:
        context = self._context
        presence = context.sign_statement(Presence(context.participant_index, 0, False))
        poller, self._dispute_tasks = DutyPoller(context.session, presence), {}
        max_idle_ms = max(MIN_GAME_WAIT_MS, GAME_WAIT_AUDIT_FACTOR * self._audit_ms)
        async with TaskScope() as scope:
            while True:
                duties = await self._fetch_duties(poller, None)
                self._update_disputes(duties, scope)
                if not self._has_disputes(duties, max_idle_ms=max_idle_ms):
                    return

    async def _poll_duties(self, scope: TaskScope) -> Departure:
        context, settings = self._context, self._context.settings
        round_ms, loads = self.manifest.policy.round_ms, LoadPriorities()
        priorities = DevicePriorities(context.engine, context.participant_index, round_ms)
        levels = LevelSelector(context, priorities, scope, self._is_auditor)
        host = Host(context, priorities, loads, levels, scope, self._signing_history)
        auditor = Auditor(context, loads, scope) if self._is_auditor else None
        if auditor:
            scope.create_task(auditor.run())
        capacity = settings.audit_capacity if auditor else 0
        presence = context.sign_statement(
            Presence(context.participant_index, capacity, settings.accepts_substitution)
        )
        poller, self._dispute_tasks = DutyPoller(context.session, presence), {}
        while True:
            duties = await self._fetch_duties(poller, host.held_weights_digest)
            self._report_progress(duties)
            is_banned = duties.is_convicted and duties.probation is not ProbationStatus.PENDING
            if is_banned and not self._has_disputes(duties, needs_verdict=True):
                await self._await_recomputations()
                # A successor's probation is a ban here, so only the successor knows the standing.
                self.handover = duties.handover
                return Departure.CONVICTED
            if duties.is_run_complete and not (duties.is_convicted or self._has_disputes(duties)):
                self.handover = duties.handover
                return Departure.RUN_COMPLETE
            priorities.round_seconds = context.resources.round_ms / 1000
            levels.update_duties(duties.levels, poller.source_name)
            host.update_duties(duties)
            if auditor:
                priorities.order_audits(duties.audits)
                auditor.update_duties(duties)
            priorities.order_disputes(duties.disputes)
            self._update_disputes(duties, scope, loads)

    def _has_disputes(
        self, duties: Duties, *, needs_verdict: bool = False, max_idle_ms: float = math.inf
    ) -> bool:
        """A game after its verdict counts until the participant has left it, or has a successor."""
        for dispute in duties.disputes:
            entry = self._dispute_tasks.get(dispute.header.body)
            has_left = entry is not None and (entry[1].done() or entry[0].is_abandoned(max_idle_ms))
            is_over = duties.handover is not None or has_left
            if not (is_over if dispute.has_verdict else needs_verdict):
                return True
        return False

    def _update_disputes(
        self, duties: Duties, scope: TaskScope, loads: LoadPriorities | None = None
    ) -> None:
        context = self._context
        obsolete_tasks, self._dispute_tasks = self._dispute_tasks, {}
        for dispute in duties.disputes:
            header = dispute.header.body
            entry = obsolete_tasks.pop(header, None)
            if entry is None:
                responder = DisputeResponder(context, dispute, loads)
                entry = responder, scope.create_task(responder.run())
                context.emit_event(DisputeJoined(header))
            if dispute.has_verdict:
                entry[0].record_verdict()
            self._dispute_tasks[header] = entry
        for _, task in obsolete_tasks.values():
            task.cancel()

    async def _await_recomputations(self) -> None:
        """The referee is usually faster than the check that tells the user of a hardware fault."""
        for responder, _ in self._dispute_tasks.values():
            with suppress(TimeoutError):
                async with asyncio.timeout(self._context.resources.round_ms / 1000):
                    await responder.verify_signed_result()

    async def _check_references(self) -> bool:
        """Return False if this machine and a referee both fail to reproduce audited work."""
        try:
            await self._verify_release()
        except ReferenceMismatchError as error:
            if not await is_mismatch_shared(self._context, error):
                raise
            return False
        return True

    async def _verify_release(self, *, is_required: bool = False) -> None:
        """Final rounds test a plug-in or a GPU on real inputs, which the self-test lacks."""
        context = self._context
        if self._is_release_known:
            return

        async def execute_slot(
            slot: Slot, stripe_weights: tuple[Digest, ...], named_digest: Digest | None
        ) -> Execution:
            async def load_inputs() -> tuple[Weights, Dataset]:
                try:
                    return await context.load_inputs(slot, stripe_weights, named_digest)
                except NotFoundError as error:
                    raise _ReferenceLostError(str(error)) from error

            inputs = await context.retry_computation(load_inputs)
            runner = ProgramRunner(context.resources.program, context.engine)
            return await runner.execute_slot(slot, *inputs)

        reader = Reader(context.session)
        while True:
            try:
                status = await reader.fetch_status()
                if status.is_run_complete and not is_required:
                    return  # It assigns no work, and this may be its successor's release.
                self._is_release_known = await verify_against_references(
                    context.run, context.resources.program, reader, status.final_round, execute_slot
                )
                return
            except EpochSupersededError:  # A rollback between two reads.
                continue
            except _ReferenceLostError as error:
                context.emit_event(RequestFailed(str(error)))
                await asyncio.sleep(MAX_BACKOFF_MS / 1000)
            except ReferenceMismatchError as error:
                if (device := context.resources.program.device) != "cpu":
                    error.args = (f"{error}. Device {device!r} may be at fault; try the CPU",)
                raise

    def _report_progress(self, duties: Duties) -> None:
        progress = ProgressChanged(
            epoch=duties.position.epoch,
            open_round=duties.assignment.round_number if duties.assignment else None,
            final_round=duties.final_round,
            credited_round_count=duties.credited_round_count,
            is_revoked=duties.is_revoked,
            waiting_for=duties.waiting_for,
            probation=duties.probation,
        )
        if progress != self._progress:
            self._progress = progress
            self._context.emit_event(progress)

    def _report_failure(self, error: Exception) -> None:
        # The next successful poll is then reported too, which tells listeners of the recovery.
        self._progress = None
        self._watcher.observe_failure(error)
        self._context.emit_event(RequestFailed(str(error)))
