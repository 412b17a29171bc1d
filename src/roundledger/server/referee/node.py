"""The referee node. It derives its jobs from the ledger, so a restart only repeats work."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from dataclasses import replace
from functools import partial

from roundledger.client.duties.auditor import needs_head_start
from roundledger.client.execution.compute import ComputeEngine
from roundledger.client.execution.reference import ReferenceMismatchError
from roundledger.concurrency import get_monotonic_ms, wait_for_event
from roundledger.ledger.audits.rechecks import can_request_recheck
from roundledger.ledger.duties import list_unchecked_struck
from roundledger.ledger.games import list_open_games
from roundledger.ledger.state import LedgerState
from roundledger.ledger.transition import Outcome
from roundledger.protocol.api.common import Empty
from roundledger.protocol.api.disputes import (
    GET_QUESTION,
    GET_REFEREE_INSTANCE,
    MAX_MOVE_BYTES,
    SUBMIT_HINT,
    SUBMIT_MOVE,
    RefereeInstanceReply,
)
from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteReply, ReexecuteRequest
from roundledger.protocol.api.watching import REPORT_FAKE
from roundledger.protocol.audits import get_claimed_result
from roundledger.protocol.contributions import Header, Slot
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.draws import Recheck, RequestRechecks
from roundledger.protocol.entries import Commit, PresumeFakes, StruckSelection
from roundledger.protocol.errors import CorruptMemoryError, RoundledgerError, VerificationError
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import InvalidRequestError, NotFoundError, UnavailableError
from roundledger.protocol.rpc import NodeRole, Service
from roundledger.server.caching import LruCache, SingleFlight
from roundledger.server.follower import LedgerFollower
from roundledger.server.ledger_identity.follower_anchor import ANCHOR_NAME
from roundledger.server.node import NodeContext
from roundledger.server.probed_disk import create_probed_disk
from roundledger.server.referee.cases import Case, Share, list_cases
from roundledger.server.referee.confirmer import Confirmer
from roundledger.server.referee.evaluator import MIN_SHARED_QUEUE_FACTOR, Evaluator, NoResultError
from roundledger.server.referee.fake_reports import FakeReports
from roundledger.server.referee.hints import Hints
from roundledger.server.referee.judge import Judge
from roundledger.server.referee.losses import LossRecorder
from roundledger.server.referee.lost_bases import LostBases
from roundledger.server.referee.reference_search import ReferenceSearch
from roundledger.server.referee.settings import RefereeSettings
from roundledger.server.referee.struck_work import (
    StruckWork,
    list_unchecked_work,
    select_presumed_work,
)
from roundledger.server.referee.suspect_cases import SuspectCases
from roundledger.server.referee.taken_cases import TakenCases
from roundledger.server.referee.voided_work import VoidedWork
from roundledger.training.execution import Execution, ExecutionFailedError

# Listing jobs reads every pending audit, so a burst of entries shares one pass.
MIN_SCHEDULING_INTERVAL_MS = 20
MAX_SCHEDULING_INTERVAL_MS = 500
# The pause after a longer pass is this multiple of its duration, which leaves time for the jobs.
SCHEDULING_PAUSE_FACTOR = 4
# Aggregators that lost an update ask for it once per stripe and copy.
MAX_CACHED_EXECUTIONS = 8
MAX_CACHED_FALSE_UPDATES = 1024
# One wrong value can spoil one execution of a correct header.
MAX_REPAIR_EXECUTIONS = 2

Job = Callable[[], Awaitable[None]]

logger = logging.getLogger(__name__)


class Referee:
    def __init__(
        self, context: NodeContext, settings: RefereeSettings, confirmer: Confirmer
    ) -> None:
        context = replace(context, disk=create_probed_disk(context.disk, ANCHOR_NAME))
        self._run = context.run
        self._problems = context.problems
        self._settings = settings
        self._node_urls = context.node_urls
        self._name = NodeRole.REFEREE.format_name(context.node_index)
        self._preceding_names = list(map(NodeRole.REFEREE.format_name, range(context.node_index)))
        self._standby_step_ms = settings.standby_delay_ms
        self._follower = follower = LedgerFollower(context, NodeRole.REFEREE)
        self.confirmer = confirmer
        device_count = len(settings.list_own_devices())
        lanes_per_device = max(1, settings.max_reexecutions // device_count)
        self._lane_count = device_count * lanes_per_device
        self.engine = engine = ComputeEngine(lanes_per_device)
        self._evaluator = Evaluator(context, settings, engine, confirmer, lambda: follower.state)
        engine.rank_job = lambda job: self._evaluator.rank_slot(job.slot)
        self._evaluator.add_devices(settings.list_own_devices()[1:])
        # Other jobs may wait for weights that only a repair can restore, and so may the repair of
        # another stripe. Repairs therefore have their own queue, and do not wait for weights.
        self._repair_evaluator = Evaluator(
            context, settings, engine, confirmer, lambda: follower.state, retry_timeout_ms=0
        )
        self._repairs: SingleFlight[Header, Execution] = SingleFlight()
        self._repaired_executions: LruCache[Header, Execution] = LruCache(MAX_CACHED_EXECUTIONS)
        # The confirmed update digest of each header that names another one.
        self._false_updates: LruCache[Header, Digest] = LruCache(MAX_CACHED_FALSE_UPDATES)
        self._job_event, self._overload_event = asyncio.Event(), asyncio.Event()
        self._suspect_cases = SuspectCases(context.disk, context.problems, self._job_event.set)
        self._judge = judge = Judge(context, settings, follower, self._evaluator, confirmer)
        self._losses = LossRecorder(
            context, follower, self._evaluator, confirmer, self._compute_standby_delay_ms
        )
        self._taken_cases = TakenCases(self._lane_count)
        self._hints = Hints(follower, self._job_event.set)
        self._reports = FakeReports(
            follower,
            self._evaluator,
            self._suspect_cases,
            self._job_event.set,
            lambda: judge.guard.has_mismatch,
        )
        self._search = ReferenceSearch(context, follower, self._evaluator, self._suspect_cases)
        self._voided_work = VoidedWork(
            context, follower, self._evaluator, self._suspect_cases, self._job_event.set
        )
        self._lost_bases = LostBases(context, follower, judge)
        self._has_passed_self_test = False
        # From request handlers, whose errors end only the request.
        self._fatal_errors: asyncio.Queue[CorruptMemoryError] = asyncio.Queue()
        follower.entry_listeners.append(lambda _: self._job_event.set())
        follower.reset_listeners.append(self._job_event.set)
        follower.defer_first_anchor()
        follower.entry_listeners.append(self._confirm_ledger_at_commit)
        self.service = Service(
            lambda: self._follower.state.position, self._follower.get_applied_index
        )
        self.service.bind(GET_QUESTION, judge.router.get_question)
        self.service.bind(SUBMIT_MOVE, judge.router.submit_move, max_request_bytes=MAX_MOVE_BYTES)
        self.service.bind(SUBMIT_HINT, self._hints.submit_hint)
        self.service.bind(REPORT_FAKE, self._reports.submit_report)
        self.service.bind(GET_REFEREE_INSTANCE, self._get_instance)
        self.service.bind(REEXECUTE_STRIPE, self._reexecute_stripe)

    @property
    def state(self) -> LedgerState:
        return self._follower.state

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._follower.run())
            group.create_task(self._raise_fatal_error())
            group.create_task(self._suspect_cases.load_cases())
            await self._pass_self_test()
            group.create_task(self._reports.run())
            group.create_task(self._repeat_job(self._lost_bases.run))
            if not self.state.rules.rechecks_final_work:
                group.create_task(self._repeat_job(self._voided_work.run))
            group.create_task(self.confirmer.run())
            if self._settings.records_loss and self._losses.can_measure():
                group.create_task(self._repeat_job(self._losses.run))
            await self._schedule_jobs(group)

    async def _raise_fatal_error(self) -> None:
        raise await self._fatal_errors.get()

    def _compute_standby_delay_ms(self) -> int:
        """A referee that the owner has removed delays nobody."""
        return self._standby_step_ms * len(self._node_urls.keys() & self._preceding_names)

    def _get_share(self) -> Share:
        names = sorted({self._name, *NodeRole.REFEREE.select_names(self._node_urls)})
        taken_cases = self._taken_cases.select_cases()
        return Share(names.index(self._name), len(names), self._lane_count, taken_cases)

    def _confirm_ledger_at_commit(self, outcome: Outcome) -> None:
        """Only the aggregators can judge a ledger's history, and a commit needs their consent."""
        if isinstance(outcome.command, Commit):
            self._follower.confirm_ledger()

    def is_ready(self) -> bool:
        return self._follower.is_current

    def collect_metrics(self) -> dict[str, float]:
        counts = {
            **self._judge.counts,
            "reexecutions": self._evaluator.reexecution_count
            + self._repair_evaluator.reexecution_count,
            "hints": self._hints.accepted_count,
            "disagreements": self._evaluator.disagreement_count,
        }
        return {f"roundledger_referee_{name}_total": count for name, count in counts.items()}

    async def _pass_self_test(self) -> None:
        """Stay up meanwhile, because status can show the cause only while the node answers."""
        while True:
            try:
                await self._evaluator.run_self_test()
                self._problems.clear_problem("program_mismatch")
                self._has_passed_self_test = True
                return
            except RoundledgerError as error:
                self._problems.report_problem("program_mismatch", str(error))
            await self._wait_one_round()

    async def _wait_one_round(self) -> None:
        """Wait one round length, or until the owner amends it."""
        round_ms = self.state.policy.round_ms
        with suppress(TimeoutError):
            async with asyncio.timeout(round_ms / 1000):
                while self.state.policy.round_ms == round_ms:
                    await self._follower.wait_for_change()

    async def _schedule_jobs(self, group: asyncio.TaskGroup) -> None:
        """Keep one task per job that the ledger needs. A job runs until it is cancelled here."""
        tasks: dict[Hashable, asyncio.Task[None]] = {}
        while True:
            self._job_event.clear()
            start_ms = get_monotonic_ms()
            suspected = {Case(proof.first, ()): None for proof in self.state.suspicions}
            hinted, share = self._hints.list_cases(), self._get_share()
            cases = ranked = [
                *self._suspect_cases,
                *list_cases(self.state, suspected, hinted, share),
            ]
            if overdue := self._reports.find_overdue_case():
                hinted.append(overdue)
                ranked = [*self._suspect_cases, *list_cases(self.state, suspected, hinted, share)]
            ranked = self._reports.append_case(ranked)
            ranked += filter(None, [self._voided_work.current_case])
            self._evaluator.order_cases(ranked)
            if share.referee_count > 1:
                self._taken_cases.update_cases(ranked, self._estimate_execution_ms())
            self.confirmer.round_ms = self.state.policy.round_ms
            self._judge.guard.update_results(self.state, cases)
            self._judge.guard.observe_state(self._follower.state)
            if self._is_overloaded(hinted):
                self._overload_event.set()
            else:
                self._overload_event.clear()
            jobs = self._list_jobs([case for case in cases if case not in suspected])
            if presumed := self._select_presumed_work():
                ids = tuple(item.contribution_id for item in presumed)
                command = PresumeFakes(StruckSelection(contribution_ids=ids))
                propose = partial(self._judge.propose_command, command)
                jobs[command] = partial(self._repeat_job, propose)
            # A cancelled confirmation costs its worker process.
            headers = {item.header for item in presumed}
            deferred = {case for case in cases if case.header in headers} if headers else ()
            for key in [key for key in tasks if key not in jobs]:
                tasks.pop(key).cancel()
            for key, job in jobs.items():
                if key not in tasks and key not in deferred:
                    tasks[key] = group.create_task(self._start_job(job))
            pause_ms = SCHEDULING_PAUSE_FACTOR * (get_monotonic_ms() - start_ms)
            await asyncio.sleep(
                min(max(pause_ms, MIN_SCHEDULING_INTERVAL_MS), MAX_SCHEDULING_INTERVAL_MS) / 1000
            )
            await self._job_event.wait()

    def _list_jobs(self, cases: list[Case]) -> dict[Hashable, Job]:
        jobs: dict[Hashable, Job] = {}
        # One verdict closes all disputes on a header, so only its first challenger plays.
        first_disputes = {item.header: item for item in reversed(self._follower.state.disputes)}
        continued = (game.dispute for game in list_open_games(self.state))
        for dispute in (*reversed(first_disputes.values()), *continued):
            play_game = partial(self._judge.play_game, dispute)
            jobs[dispute.open_index] = partial(self._repeat_job, play_game)
        for case in cases:
            jobs[case] = partial(self._repeat_job, partial(self._settle_case, case))
        for case in filter(self._needs_recheck, self._suspect_cases):
            jobs[Recheck(*case)] = partial(self._repeat_job, partial(self._request_recheck, case))
        for proof in self.state.suspicions:
            settle = partial(self._judge.settle_suspicion, proof)
            jobs[proof] = partial(
                self._repeat_job, partial(self._retry_executions, proof.first.body.slot, settle)
            )
        if order := self._judge.guard.find_confirmation(self.state):
            jobs[order] = partial(self._repeat_job, self._settle_false_references)
        return jobs

    def _estimate_execution_ms(self) -> float:
        """Return the time for a lower slot, or 0 before the first execution."""
        return 1000 * self.engine.estimate_speed().contribution_seconds

    def _select_presumed_work(self) -> list[StruckWork]:
        lane_count = self._lane_count * self._get_share().referee_count
        lane_count *= 1 + self._evaluator.has_reusable_workers
        unchecked = list_unchecked_work(self.state)
        execution_ms = self._estimate_execution_ms()
        return select_presumed_work(self.state, unchecked, execution_ms, lane_count)

    async def _get_instance(self, request: Empty) -> RefereeInstanceReply:
        return RefereeInstanceReply(self.state.position, self._judge.guard.confirmation.instance)

    async def _settle_false_references(self) -> None:
        """Search once for each of the owner's confirmations."""
        await self._search.settle_false_references()
        await asyncio.Event().wait()

    async def _start_job(self, job: Job) -> None:
        await wait_for_event(self._overload_event, self._compute_standby_delay_ms())
        await job()

    def _is_overloaded(self, hinted: list[Case]) -> bool:
        """Return whether one referee would leave long executions waiting. No standby waits then."""
        state = self.state
        # A standby may never have completed an execution.
        if self._estimate_execution_ms() and not needs_head_start(
            self.engine, state.policy.round_ms
        ):
            return False
        # Each of these occupies a lane and a worker.
        contested = {*(item.header for item in state.disputes), *(i.header.body for i in hinted)}
        case_count = len(state.disputes) + len(list_unchecked_struck(state))
        lane_count = self._lane_count
        return len(contested) > lane_count or case_count > MIN_SHARED_QUEUE_FACTOR * lane_count

    async def _repeat_job(self, attempt: Job) -> None:
        last_message = None
        while True:
            try:
                await attempt()
            except CorruptMemoryError:
                raise
            except RoundledgerError as error:
                if str(error) != last_message:
                    logger.warning("a job failed and will be retried: %s", error)
                last_message = str(error)
            await asyncio.sleep(self._settings.retry_interval_ms / 1000)

    def _needs_recheck(self, case: Case) -> bool:
        return can_request_recheck(self.state, case.header.body)

    async def _request_recheck(self, case: Case) -> None:
        """Log a suspected final fake, so that a removal and a hand-over wait for its verdict."""
        await self._follower.propose(RequestRechecks((Recheck(*case),)))

    async def _settle_case(self, case: Case) -> None:
        async def settle() -> None:
            # Convictions during the wait can make one execution enough.
            await self._evaluator.wait_for_turn(case.slot)
            if await self._judge.settle_case(case, is_hinted=case in self._hints):
                self._hints.reject_case(case)

        try:
            await self._retry_executions(case.slot, settle)
        except CorruptMemoryError:
            # The case itself may be damaged. Its removal cancels this job, which must still raise.
            with suppress(asyncio.CancelledError):
                await self._suspect_cases.remove_case(case)
            raise
        except (NotFoundError, InvalidRequestError) as error:  # Its inputs are gone.
            if case in self._suspect_cases:
                logger.warning("cannot confirm the suspected fake of %s: %s", case.slot, error)
            await self._suspect_cases.remove_case(case)
            raise
        await self._suspect_cases.remove_case(case)

    async def _retry_executions(self, slot: Slot, settle: Job) -> None:
        subject, awaits_reference = str(slot), False
        try:
            while True:
                try:
                    if awaits_reference:  # A less urgent case may be the one that supplies it.
                        await self._judge.guard.permit_convictions(self.state, 0)
                    await settle()
                    break
                except ExecutionFailedError as error:
                    self._problems.report_problem("execution_failed", str(error), subject=subject)
                except ReferenceMismatchError:
                    awaits_reference = True  # The guard has reported it.
                # Each attempt occupies the device, ahead of every less urgent case.
                await self._wait_one_round()
        finally:
            self._problems.clear_problem("execution_failed", subject=subject)

    async def _reexecute_stripe(self, request: ReexecuteRequest) -> ReexecuteReply:
        """An aggregator takes `invalid` for a fake, and never asks for a final one again."""
        header, stripe_index = request.header.body, request.stripe_index
        if stripe_index >= self._run.manifest.recipe.stripe_count:
            raise InvalidRequestError(f"the run has no stripe_index={stripe_index}")
        execution = self._repaired_executions.get(header)
        if execution is None or _build_update_tree(execution).root != header.update_digest:
            execution = await self._repairs.compute(header, partial(self._execute_repair, request))
            result = execution.compute_result(self._run.run_id, header.slot)
            if result != get_claimed_result(header) and not request.is_settled:
                await self._suspect_cases.add_case(
                    case := Case(request.header, request.stripe_weights)
                )
                if self._needs_recheck(case):
                    with suppress(InvalidRequestError):  # A replica has yet to be upgraded.
                        await self._request_recheck(case)
            # The update can be correct under a false trace commitment, and its round needs it.
            if _build_update_tree(execution).root != header.update_digest:
                raise InvalidRequestError(f"executor {header.executor_index} signed a false header")
            self._repaired_executions.put(header, execution)
        siblings = _build_update_tree(execution).build_proof(stripe_index).siblings
        payload = execution.stripe_payloads[stripe_index]
        commitment = execution.compute_result(self._run.run_id, header.slot).trace_commitment
        return ReexecuteReply(self._follower.state.position, payload, siblings, commitment)

    async def _execute_repair(self, request: ReexecuteRequest) -> Execution:
        """Return an execution that reproduces the update, or the last of several that do not."""
        header, evaluator = request.header.body, self._repair_evaluator
        for _ in range(MAX_REPAIR_EXECUTIONS):
            try:
                execution = await evaluator.execute_slot(
                    header.slot, request.stripe_weights, request.header.exclusions_digest
                )
            except VerificationError as error:
                raise UnavailableError(f"an input of the re-execution is wrong: {error}") from error
            if _build_update_tree(execution).root == header.update_digest:
                return execution
        if not self._has_passed_self_test:
            raise UnavailableError("this referee has not passed its self-test")
        if self._false_updates.get(header) != execution.update_digest:
            await self._confirm_repair(request, execution)
            self._false_updates.put(header, execution.update_digest)
        return execution

    async def _confirm_repair(self, request: ReexecuteRequest, execution: Execution) -> None:
        """The executions so far shared one program object, and a refusal gives the update up."""
        case = Case(request.header, request.stripe_weights)
        try:
            result, *_ = await self._repair_evaluator.confirm_result(case)
        except NoResultError:
            return
        except RoundledgerError as error:
            if isinstance(error, CorruptMemoryError):
                self._fatal_errors.put_nowait(error)
            raise UnavailableError(f"the re-execution is not confirmed: {error}") from error
        if result.update_digest != execution.update_digest:
            raise UnavailableError("a worker contradicts the re-execution")


def _build_update_tree(execution: Execution) -> MerkleTree:
    return MerkleTree(list(map(hash_object, execution.stripe_payloads)))
