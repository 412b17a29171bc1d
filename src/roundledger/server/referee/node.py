"""The referee node. It derives its jobs from the ledger, so a restart only repeats work."""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from roundledger.client.compute import ComputeEngine
from roundledger.concurrency import get_monotonic_ms
from roundledger.dispute.credentials import GameCredentials
from roundledger.dispute.game import Game
from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.ledger.authentication import get_public_key
from roundledger.ledger.disputes import needs_reexecution
from roundledger.ledger.duties import find_round_to_complete
from roundledger.ledger.state import Dispute
from roundledger.protocol.api.disputes import GET_QUESTION, MAX_MOVE_BYTES, SUBMIT_MOVE
from roundledger.protocol.api.nodes import REEXECUTE_STRIPE, ReexecuteReply, ReexecuteRequest
from roundledger.protocol.api.participation import AuditTask
from roundledger.protocol.audits import SlotResult, get_claimed_result
from roundledger.protocol.contributions import Slot, hash_header
from roundledger.protocol.digests import Digest, hash_object
from roundledger.protocol.entries import RecordVerdict
from roundledger.protocol.errors import RoundledgerError
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.merkle import MerkleTree
from roundledger.protocol.replies import InvalidRequestError
from roundledger.protocol.rpc import NodeRole, Service
from roundledger.server.follower import LedgerFollower
from roundledger.server.node import NodeContext
from roundledger.server.referee.evaluator import Evaluator
from roundledger.server.referee.exchanges import ExchangeRouter
from roundledger.server.referee.losses import LossRecorder
from roundledger.server.referee.settings import RefereeSettings

# Listing jobs reads every pending audit, so a burst of entries shares one pass.
MIN_SCHEDULING_INTERVAL_MS = 20
# A deferred verdict waits for a seal until this long after the round's deadline.
MAX_SEAL_DELAY_MS = 500

Job = Callable[[], Awaitable[None]]

logger = logging.getLogger(__name__)


class Referee:
    def __init__(self, context: NodeContext, settings: RefereeSettings) -> None:
        self._run = context.run
        self._settings = settings
        self._standby_delay_ms = context.node_index * settings.standby_delay_ms
        self._follower = LedgerFollower(context, NodeRole.REFEREE)
        self._router = ExchangeRouter(self._follower)
        self.engine = ComputeEngine(settings.max_reexecutions)
        self._evaluator = Evaluator(context, settings, self.engine)
        self._losses = LossRecorder(
            context, self._follower, self._evaluator, self._standby_delay_ms
        )
        # Other jobs may wait for weights that only a repair can restore, and so may the repair of
        # another stripe. Repairs therefore have their own permits, and do not wait for weights.
        self._repair_evaluator = Evaluator(context, settings, self.engine, retry_timeout_ms=0)
        self._program = self._evaluator.program
        self._counts = Counter(games=0, aborted_games=0, verdicts=0)
        self.service = Service(lambda: self._follower.state.position)
        self.service.bind(GET_QUESTION, self._router.get_question)
        self.service.bind(SUBMIT_MOVE, self._router.submit_move, max_request_bytes=MAX_MOVE_BYTES)
        self.service.bind(REEXECUTE_STRIPE, self._reexecute_stripe)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._follower.run())
            if self._settings.records_loss and self._program.get_held_out_ranges():
                group.create_task(self._repeat_job(self._losses.run))
            await self._schedule_jobs(group)

    def is_ready(self) -> bool:
        return self._follower.is_current

    def collect_metrics(self) -> dict[str, float]:
        total = self._evaluator.reexecution_count + self._repair_evaluator.reexecution_count
        counts = {**self._counts, "reexecutions": total}
        return {f"roundledger_referee_{name}_total": count for name, count in counts.items()}

    async def _schedule_jobs(self, group: asyncio.TaskGroup) -> None:
        """Keep one task per job that the ledger needs. A job runs until it is cancelled here."""
        tasks: dict[str, asyncio.Task[None]] = {}
        while True:
            log_index, jobs = self._follower.state.log_index, self._list_jobs()
            for name in [name for name in tasks if name not in jobs]:
                tasks.pop(name).cancel()
            for name, job in jobs.items():
                if name not in tasks:
                    tasks[name] = group.create_task(self._start_job(job), name=name)
            await asyncio.sleep(MIN_SCHEDULING_INTERVAL_MS / 1000)
            if self._follower.state.log_index == log_index:
                await self._follower.wait_for_change()

    def _list_jobs(self) -> dict[str, Job]:
        state = self._follower.state
        jobs: dict[str, Job] = {}
        # One verdict closes all disputes on a header, so only its first challenger plays.
        first_disputes = {dispute.header: dispute for dispute in reversed(state.disputes)}
        for dispute in reversed(first_disputes.values()):
            jobs[f"dispute-{dispute.open_index}"] = partial(self._settle_dispute, dispute)
        for audit in list_referee_audits(state):
            attempt = partial(self._complete_audit, audit)
            jobs[f"audit-{audit.contribution_id}"] = partial(self._repeat_job, attempt)
        return jobs

    async def _start_job(self, job: Job) -> None:
        await asyncio.sleep(self._standby_delay_ms / 1000)
        await job()

    async def _repeat_job(self, attempt: Job) -> None:
        last_message = None
        while True:
            try:
                await attempt()
            except RoundledgerError as error:
                if str(error) != last_message:
                    logger.warning("a job failed and will be retried: %s", error)
                last_message = str(error)
            await asyncio.sleep(self._settings.retry_interval_ms / 1000)

    async def _settle_dispute(self, dispute: Dispute) -> None:
        challenge, header = dispute.challenge.body, dispute.header
        public_keys = {
            index: get_public_key(self._follower.state, index)
            for index in (header.executor_index, challenge.challenger_index)
        }
        # A party can forge its own credential, so only a short game is played again.
        replay_deadline_ms = get_monotonic_ms() + self._run.manifest.policy.move_timeout_ms
        for is_strict in (False, True):
            game = Game(self._run, self._program, challenge, public_keys)
            credentials = GameCredentials(self._run.run_id, game, public_keys, is_strict)
            await self._router.play_game(hash_header(self._run.run_id, header), game, credentials)
            if get_monotonic_ms() > replay_deadline_ms or not credentials.was_aborted_by_outsider():
                break
        self._counts["games"] += 1
        if game.abort_reason:
            self._counts["aborted_games"] += 1
            logger.info("re-executing for open_index=%d: %s", dispute.open_index, game.abort_reason)
        await self._repeat_job(partial(self._close_dispute, dispute, game))

    async def _close_dispute(self, dispute: Dispute, game: Game) -> None:
        header, result = dispute.header, None
        if needs_reexecution(self._follower.state, header, game.fraud_proofs):
            result = await self._compute_result(header.slot, dispute.stripe_weights)
        if result != get_claimed_result(header):
            await self._defer_rollback(dispute)
        await self._propose_verdict(
            Verdict(dispute.challenge.body.header, game.fraud_proofs, result, game.exchange_count)
        )

    async def _defer_rollback(self, dispute: Dispute) -> None:
        """Wait for the open round's seal if that saves time. The dispute holds finality."""
        follower = self._follower
        if round_ := find_round_to_complete(follower.state, dispute):
            timeout_ms = round_.deadline_ms + MAX_SEAL_DELAY_MS - follower.state.time_ms
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_ms / 1000):
                    while find_round_to_complete(follower.state, dispute) is round_:
                        await follower.wait_for_change()

    async def _complete_audit(self, audit: AuditTask) -> None:
        result = await self._compute_result(audit.header.body.slot, audit.stripe_weights)
        await self._propose_verdict(Verdict(audit.header, (), result))

    async def _reexecute_stripe(self, request: ReexecuteRequest) -> ReexecuteReply:
        header = request.header.body
        if request.stripe_index >= self._program.recipe.stripe_count:
            raise InvalidRequestError(f"the run has no stripe_index={request.stripe_index}")
        execution = await self._repair_evaluator.execute_slot(header.slot, request.stripe_weights)
        result = execution.compute_result(self._run.run_id, header.slot)
        if result != get_claimed_result(header):
            await self._propose_verdict(Verdict(request.header, (), result))
            raise InvalidRequestError(f"executor {header.executor_index} signed a false header")
        payload = execution.stripe_payloads[request.stripe_index]
        tree = MerkleTree(list(map(hash_object, execution.stripe_payloads)))
        siblings = tree.build_proof(request.stripe_index).siblings
        return ReexecuteReply(self._follower.state.position, payload, siblings)

    async def _compute_result(self, slot: Slot, stripe_weights: tuple[Digest, ...]) -> SlotResult:
        execution = await self._evaluator.execute_slot(slot, stripe_weights)
        return execution.compute_result(self._run.run_id, slot)

    async def _propose_verdict(self, verdict: Verdict) -> None:
        reply = await self._follower.propose(RecordVerdict(verdict))
        if reply.rejection is None:
            self._counts["verdicts"] += 1
        else:
            logger.info("the ledger rejected a verdict: %s", reply.rejection)
