"""Runs the planner while this replica leads, and serves the calls that only a leader can."""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from roundledger.concurrency import get_monotonic_ms, wait_for_event
from roundledger.consensus.status import ReplicaState
from roundledger.ledger.audits.draw_check import DrawChecker
from roundledger.ledger.audits.round_secrets import compute_beacon_value
from roundledger.ledger.revisions import needs_revision
from roundledger.ledger.state import RejectedCommandError
from roundledger.ledger.transition import Outcome
from roundledger.planning.intervals import compute_call_spacing_ms
from roundledger.protocol.api import nodes
from roundledger.protocol.api.reads import Blocker, NodeHealth
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.checksums import verify_checksum
from roundledger.protocol.encoding import encode
from roundledger.protocol.entries import (
    ActivateRevision,
    ApplyOrder,
    Command,
    Entry,
    OpenDispute,
    RenewBeacon,
    Seal,
)
from roundledger.protocol.errors import VerificationError
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rules import LATEST_REVISION
from roundledger.server.ledger_identity.decisions import Activity
from roundledger.server.ledger_identity.guard import find_continued_nonce
from roundledger.server.replica.cluster import BRIEF_WAIT_MS, Cluster
from roundledger.server.replica.leader.beacon_renewal import BeaconRenewer
from roundledger.server.replica.leader.clock import (
    CLOCK_INTERVAL_MS,
    COMMIT_DELAY_CAUSE,
    compute_max_commit_delay_ms,
)
from roundledger.server.replica.leader.draw_confirmation import DrawConfirmer
from roundledger.server.replica.leader.draw_gate import DrawGate
from roundledger.server.replica.leader.entry_checks import EntryChecker, SignatureCache
from roundledger.server.replica.leader.planner import LIVENESS_TIMEOUT_MS, Planner
from roundledger.server.replica.leader.reveal_gate import RevealGate
from roundledger.server.replica.peer_api import PEER_TIMEOUT_MS, LeaderView, LivenessReport
from roundledger.server.replica.presence import PresenceCollector
from roundledger.server.replica.request_checks import check_request
from roundledger.server.replica.settings import ReplicaSettings
from roundledger.server.replica.state.applier import Applier
from roundledger.server.replica.state.state_checks import StateChecker

# From this size on, the followers serve the polls and passes of all participants.
MIN_SHEDDING_HOST_COUNT = 1_000
# After a cold start, finality waits this long for a silent archive, or as long as rounds can go on.
MIN_ARCHIVE_WAIT_MS = 60_000
# It exceeds a client's longest backoff, and the time in which it then presents its certificate.
MIN_FINALITY_DELAY_MS = 5_000
# A request that was lost without a reset holds its client for 20 s more.
MAX_FINALITY_DELAY_MS = 25_000

logger = logging.getLogger(__name__)


@dataclass
class _Proposal:
    encoded_command: bytes
    reply: nodes.ProposeReply | None = None


class Leader:
    def __init__(
        self,
        cluster: Cluster,
        applier: Applier,
        checker: StateChecker,
        signatures: SignatureCache,
        settings: ReplicaSettings,
        beacons: Sequence[BeaconChain],
        node_names: Collection[str],
    ) -> None:
        self._cluster = cluster
        self._log = cluster.log
        self._applier = applier
        self._settings = settings
        self._beacons = beacons
        self.failed_check_count = 0
        self._signatures = signatures
        self._planner: Planner | None = None
        self._min_finality_ms: int | None = None
        self._archive_deadline_ms = math.inf
        # Belongs to the term of `_planner`.
        self._entry_checker: EntryChecker
        # It changes when the owner adds or removes a referee.
        self._node_names = node_names
        self._node_expiry_ms: dict[str, int] = {}
        # Requested commands in flight. Equal requests share one entry.
        self._proposals_by_command: dict[bytes, _Proposal] = {}
        self._proposals_by_index: dict[int, _Proposal] = {}
        self._challenge_locks: dict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._order_lock = asyncio.Lock()
        self._presences = PresenceCollector()
        self._has_input = asyncio.Event()
        self._reveals = RevealGate(self._log, applier.state, checker, beacons, self._has_input.set)
        self._renewer = BeaconRenewer(cluster, applier, beacons)
        self.draws = DrawConfirmer(cluster, applier, beacons)
        self._draw_gate = DrawGate(applier.state)
        applier.entry_listeners += self._observe_entry, self._reveals.observe_entry

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._reveals.run())
            await self._lead_terms()

    def get_delayed_ms(self) -> int:
        """Return the ledger time that stalls and slow commits have cost in the present term."""
        planner = self._planner
        return (
            planner.clock.delayed_ms if planner and planner.leadership_id == self._log.term else 0
        )

    def _get_min_finality_ms(self) -> int:
        """Return the ledger time until which this process finalizes nothing.

        Its disk may be a snapshot, like all others. Running volunteers present their certificates
        meanwhile. The first call, once the replica is available, fixes the time.
        """
        if self._min_finality_ms is None:
            state = self._applier.state
            delay_ms = min(max(MIN_FINALITY_DELAY_MS, state.policy.round_ms), MAX_FINALITY_DELAY_MS)
            self._min_finality_ms = 0 if self._log.has_begun_ledger else state.time_ms + delay_ms
        return self._min_finality_ms

    async def _lead_terms(self) -> None:
        await self._applier.changes.wait_until(self._log.is_available, None)
        self._get_min_finality_ms()
        while True:
            await self._applier.changes.wait_until(self._log.is_ready_leader, None)
            planner = self._get_planner()
            while self._is_leading(planner):
                await self._run_plan(planner)
            planner.record_outage()
            self._draw_gate.reset_term()

    async def propose(self, request: nodes.ProposeRequest) -> nodes.ProposeReply:
        if isinstance(request.command, ApplyOrder):
            # One at a time, so that two removals cannot leave the run without a referee.
            async with self._order_lock:
                return await self._commit_request(request)
        if not isinstance(request.command, OpenDispute):
            return await self._commit_request(request)
        # One at a time, so that the check of the limit sees the auditor's previous challenge.
        async with self._challenge_locks[request.command.challenge.body.challenger_index]:
            return await self._commit_request(request)

    async def _commit_request(self, request: nodes.ProposeRequest) -> nodes.ProposeReply:
        # The planner would otherwise take all the room that a slow disk makes.
        await self._log.wait_for_room(PEER_TIMEOUT_MS)
        await self._draw_gate.wait_for_turn(request.command)
        planner = await self._wait_for_planner()
        state = self._applier.state
        try:
            self._cluster.forks.check_command(request.command)
        except RejectedCommandError as error:
            if isinstance(request.command, ApplyOrder):
                raise InvalidRequestError(str(error)) from error
            # Any other sender would drop a rejected proposal, but the hold may end.
            raise UnavailableError(str(error)) from error
        try:
            # The request may meanwhile have taken effect through another replica.
            check_request(state, request.command, self._node_names)
        except RejectedCommandError as error:
            return nodes.ProposeReply(state.position, str(error))
        encoded_command = encode(request.command)
        verify_checksum(request)
        if encoded_command not in self._proposals_by_command:
            try:
                log_index = self._append_commands(planner, [request.command], encoded_command)
            except VerificationError as error:
                # The wrong value may be this leader's copy of a key.
                raise UnavailableError(f"the proposal fails a check: {error}") from error
            self._draw_gate.record_proposal(request.command, log_index)
            self._proposals_by_index[log_index] = _Proposal(encoded_command)
            self._proposals_by_command[encoded_command] = self._proposals_by_index[log_index]
        proposal = self._proposals_by_command[encoded_command]
        await self._applier.changes.wait_until(
            lambda: proposal.reply or not self._is_leading(planner), PEER_TIMEOUT_MS
        )
        if proposal.reply is None:
            raise UnavailableError(f"{self._cluster.node_name} could not commit the entry")
        return proposal.reply

    async def report_stripes(self, report: nodes.AggregatorReport) -> nodes.ReportReply:
        await self._signatures.cache_signatures(report)
        planner = await self._wait_for_planner()
        groups = {i: item.holder_indexes for i, item in enumerate(self._applier.state.groups)}
        indexes = [stripe.stripe_index for stripe in report.stripes]
        if len({i for i in indexes if report.aggregator_index in groups.get(i, ())}) < len(indexes):
            raise UnavailableError(f"aggregator {report.aggregator_index} lacks stripes {indexes}")
        verified_report = self._signatures.remove_unsigned_headers(report)
        planner.add_report(verified_report, get_monotonic_ms())
        self._update_confirmation(planner)
        self._has_input.set()
        if verified_report is not report:
            self.failed_check_count += 1
            raise UnavailableError("a reported header is not signed by its executor")
        position = self._applier.state.position
        return nodes.ReportReply(
            position,
            self._cluster.node_name,
            planner.leadership_id,
            planner.reports.sum_neighbor_reservations(report),
            planner.reports.list_split_stripes(report),
            planner.is_history_confirmed,
        )

    def _update_confirmation(self, planner: Planner) -> None:
        forks = self._cluster.forks
        planner.is_history_confirmed = forks.is_history_confirmed()
        if planner.is_history_confirmed:
            return
        now_ms, policy = get_monotonic_ms(), self._applier.state.policy
        if self._archive_deadline_ms == math.inf and planner.reports.find_archive_blocker():
            wait_ms = max(MIN_ARCHIVE_WAIT_MS, policy.history_bound * policy.round_ms)
            self._archive_deadline_ms = now_ms + wait_ms
        if planner.reports.has_checked_archive():
            forks.confirm_history()
        elif now_ms >= self._archive_deadline_ms:
            logger.warning(
                "finality continues although the archive has not answered since the start"
            )
            forks.confirm_history()

    async def report_liveness(self, report: LivenessReport) -> LeaderView:
        planner = await self._wait_for_planner()
        now_ms, full_disks = get_monotonic_ms(), planner.reports.list_full_disks()
        if report.presences:
            planner.add_presences(report.presences, now_ms)
            self._has_input.set()
        self._node_expiry_ms |= dict.fromkeys(report.node_names, now_ms + LIVENESS_TIMEOUT_MS)

        def get_node_state(name: str) -> str:
            if self._node_expiry_ms.get(name, 0) <= now_ms:
                return "unreachable"
            return "disk_full" if name in full_disks else "active"

        return LeaderView(
            planner.round_blocker,
            planner.finality_blocker,
            tuple(
                NodeHealth(name, get_node_state(name))
                for name in self._node_names
                if name not in self._cluster.replica_names
            ),
            online=self._presences.merge_presences(report.presences, now_ms),
            move_progress=planner.reports.list_move_progress(),
            busy_replica_name=self._cluster.node_name if self._can_shed_participants() else None,
        )

    def _can_shed_participants(self) -> bool:
        """A single follower that served the whole fleet would be busier than the leader."""
        if len(self._applier.state.active_hosts) < MIN_SHEDDING_HOST_COUNT:
            return False
        return (
            sum(item.state is ReplicaState.ACTIVE for item in self._log.get_status().replicas) > 2
        )

    def _is_leading(self, planner: Planner) -> bool:
        return self._log.term == planner.leadership_id and self._log.is_ready_leader()

    def _get_planner(self) -> Planner:
        """The caller has just seen `is_ready_leader`, so the state includes all earlier terms."""
        if self._planner is None or self._planner.leadership_id != self._log.term:
            self._applier.verify_head()
            state, term = self._applier.state, self._log.term
            logger.info("leading term %d from log_index=%d", term, state.log_index)
            self._planner = Planner(
                state, term, self._settings, self._beacons, self._get_min_finality_ms()
            )
            draws = DrawChecker(state, partial(compute_beacon_value, state, self._beacons))
            self._entry_checker = EntryChecker(
                self._signatures, self._planner.reports, draws, state.time_ms, get_monotonic_ms()
            )
            self._proposals_by_command.clear()
            self._proposals_by_index.clear()
        return self._planner

    async def _wait_for_planner(self) -> Planner:
        timeout_ms = BRIEF_WAIT_MS if self._log.is_leader else 0

        def is_ready() -> bool:
            return self._log.is_ready_leader() and not needs_revision(self._applier.state)

        if not await self._applier.changes.wait_until(is_ready, timeout_ms):
            raise UnavailableError(f"{self._cluster.node_name} is not a leader with a quorum")
        return self._get_planner()

    def _encode_commands(
        self,
        planner: Planner,
        commands: Sequence[Command],
        encoded_proposal: bytes = b"",
        verified_payloads: Sequence[bytes] = (),
    ) -> list[bytes]:
        """Return checked entries. Those that equal `verified_payloads` need no second check.

        `encoded_proposal` is the one command as its request's checksum confirmed it.
        """
        payloads = [encode(Entry(planner.clock.time_ms, command)) for command in commands]
        if payloads == verified_payloads:
            return payloads
        try:
            if not payloads[0].endswith(encoded_proposal):
                raise VerificationError("the entry differs from the proposed command")
            if isinstance(commands[-1], RenewBeacon):
                self._renewer.verify_entry(payloads[-1])
            self._entry_checker.verify_entries(payloads, get_monotonic_ms())
        except VerificationError as error:
            self.failed_check_count += 1
            logger.error("refusing to log a wrong entry: %s", error)
            raise
        return payloads

    def _append_commands(
        self,
        planner: Planner,
        commands: Sequence[Command],
        encoded_proposal: bytes = b"",
        verified_payloads: Sequence[bytes] = (),
    ) -> int:
        payloads = self._encode_commands(planner, commands, encoded_proposal, verified_payloads)
        self._cluster.context.constants.verify_values()  # The entries and their checks share them.
        return self._log.propose(payloads, planner.leadership_id)

    async def _run_plan(self, planner: Planner) -> None:
        self._has_input.clear()
        now_ms, is_revision_due = get_monotonic_ms(), needs_revision(self._applier.state)
        if not is_revision_due and (cause := self._cluster.forks.explain_refusal(Activity.ADVANCE)):
            blocker = Blocker(str(self._cluster.forks.judge_ledger()), cause)
            planner.round_blocker = planner.finality_blocker = blocker
            planner.record_outage()
            await wait_for_event(self._has_input, CLOCK_INTERVAL_MS)
            return
        if is_revision_due:
            commands: Sequence[Command] = [ActivateRevision(LATEST_REVISION)]
        elif reveal := self._reveals.take_confirmed_reveal(planner.clock.time_ms):
            commands = [reveal]
        else:
            unfiltered = planner.plan_commands(now_ms, self._draw_gate.request_draws)
            planned = self._renewer.filter_commands(unfiltered)
            commands = self._reveals.withhold_reveals(planned, planner.clock.time_ms)
        planner.finality_blocker = self._renewer.blocker or planner.finality_blocker
        if commands:
            try:
                await self._commit_plan(planner, commands)
            except VerificationError:
                # The next term's planner starts from the log and from fresh reports.
                self._log.yield_leadership()
            return
        self._draw_gate.finish_plan()
        delay_ms = planner.compute_delay_ms(now_ms)
        timer = asyncio.get_running_loop().call_later(delay_ms / 1000, self._has_input.set)
        # Every report of every aggregator would otherwise cause a plan.
        if spacing_ms := min(delay_ms, compute_call_spacing_ms(self._applier.state)):
            await asyncio.sleep(spacing_ms / 1000)
        await self._has_input.wait()
        timer.cancel()

    async def _commit_plan(self, planner: Planner, commands: Sequence[Command]) -> None:
        """Return once `commands` are applied or the term has ended. The planner repeats none."""
        state, last_index, start_ms = self._applier.state, None, get_monotonic_ms()
        holds = self._log.holds
        # Before the wait, during which a rollback or a report can change what the check reads.
        payloads = self._encode_commands(planner, commands)
        await self.draws.confirm_draws(commands)
        while self._log.term == planner.leadership_id and self._log.is_leader:
            if last_index is None:
                if self._log.holds != holds:  # The plan is from before that hold.
                    self._log.yield_leadership()
                with suppress(UnavailableError):  # Too many entries await the disk.
                    last_index = self._append_commands(planner, commands, b"", payloads)
                    self._draw_gate.finish_plan()
            elif state.log_index >= last_index:
                return
            with suppress(TimeoutError):
                async with asyncio.timeout(CLOCK_INTERVAL_MS / 1000):
                    await self._applier.changes.wait_for_change()
            if not self._log.is_available():
                planner.record_outage()
            elif get_monotonic_ms() - start_ms < compute_max_commit_delay_ms(state):
                planner.advance_clock(get_monotonic_ms())
            else:
                planner.clock.stop(COMMIT_DELAY_CAUSE)
                planner.round_blocker = Blocker("quorum", self._log.describe_commit_delay())

    def _observe_entry(self, outcome: Outcome) -> None:
        # After the term has ended, the entry at a proposal's index may be another leader's.
        if self._planner is None or self._planner.leadership_id != self._log.term:
            self._planner = None
            return
        self._planner.observe_entry(outcome)
        self._draw_gate.observe_entry(outcome)
        if outcome.command and not outcome.rejection and find_continued_nonce(outcome.command):
            self._cluster.forks.confirm_history()
        if isinstance(outcome.command, Seal):
            for cause, duration_ms in self._planner.clock.uncounted_ms.items():
                logger.info("ledger time stood still for %d ms while %s", duration_ms, cause)
            self._planner.clock.uncounted_ms.clear()
        self._has_input.set()
        state = self._applier.state
        if proposal := self._proposals_by_index.pop(state.log_index, None):
            del self._proposals_by_command[proposal.encoded_command]
            proposal.reply = nodes.ProposeReply(state.position, outcome.rejection)
