"""The leader's decisions during one term. It has no clock, socket or disk of its own.

The driver asks for the next plan only after the previous one is applied. Each plan is therefore
made from a state that includes all earlier plans, and whatever arrives meanwhile forms one batch.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from functools import partial
from itertools import chain

import msgspec

from roundledger.ledger import conditions
from roundledger.ledger.audits.pardons import precedes_pardon
from roundledger.ledger.audits.trials import can_request_trial, needs_trial
from roundledger.ledger.state import LedgerState
from roundledger.ledger.suspicions import build_equivocation_command
from roundledger.ledger.transition import Outcome
from roundledger.planning.audit_planner import create_audit_planner
from roundledger.planning.audits.base import compute_plan_interval_ms
from roundledger.planning.audits.pacing import find_pace_blocker
from roundledger.planning.conviction_bursts import find_burst_blocker
from roundledger.planning.intervals import (
    compute_entry_spacing_ms,
    compute_remaining_ms,
    scale_timeout_ms,
)
from roundledger.planning.low_participation import LowParticipationDelay
from roundledger.planning.slow_storage import SlowStorageGuard
from roundledger.planning.substitutes import SubstitutePlanner
from roundledger.planning.trials import must_await_trial
from roundledger.protocol import entries
from roundledger.protocol.api.nodes import AggregatorReport
from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.beacon import BeaconChain
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.entries import Command
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.probation import RequestTrial, Trial
from roundledger.server.replica.leader.clock import (
    CLOCK_INTERVAL_MS,
    LedgerClock,
    compute_max_step_ms,
)
from roundledger.server.replica.leader.pending_headers import PendingHeaders
from roundledger.server.replica.leader.reports import GroupReports
from roundledger.server.replica.presence import RecentPresences, unpack_presence
from roundledger.server.replica.settings import ReplicaSettings

# A participant or node counts as live for this long after a replica reported it.
LIVENESS_TIMEOUT_MS = 2_500
# After a failover, an outage or a pause, the auditors that the ledger lists as live stay so for
# this long, which exceeds a client's longest backoff. Otherwise the first to poll would get every
# audit.
RECONNECT_TIMEOUT_MS = 4_000
# Scheduling audits scans every non-final contribution, so its interval grows with the fleet.
PARTICIPANTS_PER_SCHEDULING_MS = 100
# A plan of substitutes takes about 4 us per host, so this keeps it to a sixth of the leader's time.
HOSTS_PER_SUBSTITUTE_PLAN_MS = 40
# A gap of this length between two schedulings means that the leader was not serving.
MAX_SCHEDULING_GAP_MS = 1_000
# Every host idles from a seal to its commit, and draws, assignments and finalizations would occupy
# the nodes meanwhile. Scheduling therefore waits for the commit, for at most this long.
MAX_COMMIT_WAIT_MS = 200
# An entry costs each replica an fsync and wakes every node, so `Accept` entries are spaced by this
# fraction of the time to the deadline, which is below an upload's hedge delay.
ACCEPT_INTERVAL_FRACTION = 1 / 8
MAX_ACCEPT_INTERVAL_MS = 50


class Planner:
    """Arguments named `now_ms` are monotonic time; `clock.time_ms` is ledger time."""

    def __init__(
        self,
        state: LedgerState,
        leadership_id: int,
        settings: ReplicaSettings,
        beacons: Sequence[BeaconChain],
        min_finality_ms: int = 0,
    ) -> None:
        """No round becomes final before the ledger time `min_finality_ms`."""
        self._min_finality_ms = min_finality_ms
        self.leadership_id = leadership_id
        self.clock = LedgerClock(state.time_ms, compute_max_step_ms(state))
        self.reports = GroupReports(
            state, scale_timeout_ms(state.manifest, settings.report_timeout_ms)
        )
        # Why the leader withholds an entry that the ledger's own conditions allow.
        self.round_blocker: Blocker | None = None
        self.finality_blocker: Blocker | None = None
        # While it is False, finality waits for the aggregators' checks of the archive.
        self.is_history_confirmed = False
        self._state = state
        self._settings = settings
        self._audits = create_audit_planner(state, beacons)
        self._headers = PendingHeaders(state)
        self._presences = RecentPresences(LIVENESS_TIMEOUT_MS)
        self._substitutes = SubstitutePlanner(state)
        self._low_participation = LowParticipationDelay(state, settings.min_round_share_percent)
        self._slow_storage = SlowStorageGuard(state, settings.report_timeout_ms)
        self._reconnect_end_ms = 0
        # None until a majority of each group has reported, and again after any outage.
        self._grace_end_ms: int | None = None
        self._last_scheduling_ms = -MAX_SCHEDULING_GAP_MS
        self._last_scheduling_time_ms = state.time_ms
        self._needs_scheduling = True
        self._commit_wait_end_ms = 0
        self._next_accept_ms = self._next_audit_plan_ms = self._next_substitute_plan_ms = 0

    def add_report(self, report: AggregatorReport, now_ms: int) -> None:
        log_index = self._state.log_index if report.log_index is None else report.log_index
        for stripe in report.stripes:
            for signed_header in stripe.durable_headers:
                if not precedes_pardon(self._state, signed_header.body, log_index):
                    self._headers.add_durable_stripe(signed_header, stripe.stripe_index)
        self._slow_storage.add_report(report, self.clock.time_ms)
        # Until then, the aggregator may hold durable headers that only an earlier leader saw.
        if report.leadership_id == self.leadership_id:
            self._check_group_quorums(now_ms)
            self._needs_scheduling |= self.reports.add_report(report, now_ms)

    def add_presences(self, packed_presences: Iterable[int], now_ms: int) -> None:
        for packed in self._presences.add_presences(packed_presences, now_ms):
            self._audits.add_presence(unpack_presence(packed))
            self._needs_scheduling = True

    def observe_entry(self, outcome: Outcome) -> None:
        state = self._state
        self._needs_scheduling |= self._audits.observe_entry(outcome)
        match outcome.command:
            case entries.Accept(signed_headers):
                self._headers.forget_accepted(signed_headers)
                self._substitutes.record_headers(signed_headers)
                # Their executors are now idle, and can substitute.
                self._needs_scheduling |= bool(self._substitutes.list_incomplete_rounds())
            case entries.AppointSubstitutes(_, appointments):
                self._headers.reconsider_appointed(appointments)
                self._needs_scheduling = True
            # A convicted key's headers must be gone before its pardon.
            case entries.RecordVerdict(verdict):
                self._headers.reconsider_after_verdict(verdict)
                self._needs_scheduling = True
            case entries.OpenRound() | entries.ApplyOrder() | entries.RecordEquivocation():
                self._headers.reconsider_headers()
                self._needs_scheduling = True
            case entries.Tick() | entries.AssignAudits():
                pass
            case _:
                self._needs_scheduling = True
                if (rollbacks := state.rollbacks) and rollbacks[-1].log_index == state.log_index:
                    self._headers.reconsider_headers()

    def record_outage(self) -> None:
        """The leader has no quorum, so hosts may be unable to learn of the round or to upload."""
        self.clock.stop("the replicas had no quorum")
        self._grace_end_ms = None

    def advance_clock(self, now_ms: int) -> Blocker | None:
        """Return why ledger time stands still from now on, if it does."""
        self.clock.max_step_ms = compute_max_step_ms(self._state)
        uncounted_ms = self.clock.uncounted_ms.total()
        self.clock.advance(now_ms)
        if gap_ms := self.clock.uncounted_ms.total() - uncounted_ms:
            self._audits.elapsed_time.record_gap(self.clock.time_ms, gap_ms)
        if blocker := self._check_group_quorums(now_ms):
            # Nobody can upload, or download the weights for a challenge.
            self.clock.stop("a group of aggregators had no quorum")
        return blocker

    def plan_commands(
        self, now_ms: int, request_draws: Callable[[], bool] = lambda: True
    ) -> list[Command]:
        """Return the commands to log, in order, with `clock.time_ms` as their time.

        Due audits are planned only if `request_draws` returns True.
        """
        self.round_blocker = self.advance_clock(now_ms)
        if self.round_blocker is None and self._grace_end_ms is None:
            self._grace_end_ms = now_ms + self._settings.failover_grace_ms
        # Everything else waits, because a conviction may abandon the rounds that it would advance.
        proofs = self._headers.take_equivocations()
        commands: list[Command] = [
            command for item in proofs if (command := build_equivocation_command(self._state, item))
        ]
        if commands:
            return commands
        # A beacon value must precede any seal of this plan, or it would draw that seal's sample.
        if now_ms >= self._compute_scheduling_due_ms():
            if now_ms - self._last_scheduling_ms >= MAX_SCHEDULING_GAP_MS:
                self._reconnect_end_ms = now_ms + RECONNECT_TIMEOUT_MS
            self._last_scheduling_ms, self._needs_scheduling = now_ms, False
            self._last_scheduling_time_ms = self.clock.time_ms
            commands += [*self._plan_finality(), *self._plan_assignments(now_ms, request_draws)]
            commands += self.reports.plan_moves()
        if signed_headers := self._take_due_headers(now_ms):
            commands.append(entries.Accept(signed_headers))
        commands += (
            RequestTrial(Trial(header=item))
            for item in self._headers.withheld
            if can_request_trial(self._state, item.body)
        )
        if self.round_blocker is None:
            commands += [*self._plan_seals(now_ms, signed_headers), *self._plan_commits()]
        return commands or ([entries.Tick()] if self._needs_tick() else [])

    def compute_delay_ms(self, now_ms: int) -> int:
        """Return how long after an empty plan the next one is due, unless something arrives."""
        due_ms = [self._compute_scheduling_due_ms(), self._grace_end_ms or 0, self._next_accept_ms]
        if round_ := self._state.open_round:
            due_ms.append(now_ms + round_.deadline_ms - self.clock.time_ms)
        delay_ms = min((time_ms - now_ms for time_ms in due_ms if time_ms > now_ms), default=1)
        return min(delay_ms, CLOCK_INTERVAL_MS)

    def _check_group_quorums(self, now_ms: int) -> Blocker | None:
        self.reports.expire_reports(now_ms)
        if blocker := self.reports.find_quorum_blocker():
            self._grace_end_ms = None
        return blocker

    def _compute_scheduling_due_ms(self) -> int:
        interval_ms = CLOCK_INTERVAL_MS
        if self._needs_scheduling:
            interval_ms = len(self._state.participants) // PARTICIPANTS_PER_SCHEDULING_MS
        if (timeout_ms := self._substitutes.next_timeout_ms) is not None:
            min_interval_ms = self._next_substitute_plan_ms - self._last_scheduling_ms
            timeout_interval_ms = max(min_interval_ms, timeout_ms - self._last_scheduling_time_ms)
            interval_ms = min(interval_ms, timeout_interval_ms)
        due_ms = self._last_scheduling_ms + min(interval_ms, CLOCK_INTERVAL_MS)
        return max(due_ms, self._commit_wait_end_ms) if self._state.sealed_rounds else due_ms

    def _take_due_headers(self, now_ms: int) -> tuple[SignedHeader, ...]:
        """Headers wait for others only while the round could not seal, with or without them."""
        state, round_, interval_ms = self._state, self._state.open_round, 0
        if round_:
            header_count = round_.contribution_count + self._headers.count_unjudged()
            if header_count < len(round_.host_indexes if round_.has_roster else state.active_hosts):
                remaining_ms = round_.deadline_ms - self.clock.time_ms
                if round_.has_roster:
                    remaining_ms = compute_remaining_ms(state)
                interval_ms = int(remaining_ms * ACCEPT_INTERVAL_FRACTION)
        if interval_ms > 0 and now_ms < self._next_accept_ms:
            return ()
        # A round needs an untried key's header only if it still does after the other headers.
        signed_headers = self._headers.take_admissible(
            lambda header: needs_trial(state, header.executor_index)
        ) or self._headers.take_admissible(
            partial(must_await_trial, state, time_ms=self.clock.time_ms)
        )
        if signed_headers:
            max_interval_ms = max(MAX_ACCEPT_INTERVAL_MS, compute_entry_spacing_ms(state))
            self._next_accept_ms = now_ms + min(interval_ms, max_interval_ms)
        return signed_headers

    def _plan_seals(self, now_ms: int, accepted: Sequence[SignedHeader]) -> Iterator[Command]:
        """`accepted` holds the headers of the `Accept` entry that precedes these commands."""
        state = self._state
        is_in_grace = self._grace_end_ms is None or now_ms < self._grace_end_ms
        burst_blocker = find_burst_blocker(state, self.clock.time_ms)
        for open_round in state.open_rounds:
            if burst_blocker and open_round.has_roster:
                self.round_blocker = burst_blocker
                continue
            round_ = open_round.predict_acceptance(accepted)
            # During the grace period, a round seals only if it is complete.
            time_ms = round_.opened_ms if is_in_grace else self.clock.time_ms
            if blocker := self._low_participation.find_seal_blocker(
                round_, time_ms, self._count_live_hosts
            ) or self._slow_storage.find_seal_blocker(round_, self.clock.time_ms):
                self.round_blocker = blocker
            elif conditions.find_seal_blocker(state, round_, time_ms) is None:
                self._commit_wait_end_ms = now_ms + MAX_COMMIT_WAIT_MS
                yield entries.Seal(round_.open_index)

    def _plan_commits(self) -> Iterator[Command]:
        state = self._state
        for round_ in state.sealed_rounds:
            if not (
                round_.seal_index and (results := self.reports.find_results(round_.seal_index))
            ):
                return
            yield entries.Commit(round_.seal_index, results)
            state = msgspec.structs.replace(state, head_round=round_.round_number)
        yield from self._plan_opening(state)

    def _plan_opening(self, state: LedgerState) -> Iterator[Command]:
        if conditions.find_open_blocker(state) is None:
            # No space is freed until the oldest round is final, so it may use the reserve.
            oldest = state.oldest_round
            uses_reserve = oldest and oldest.has_roster and state.head_round == state.final_round
            self.round_blocker = None if uses_reserve else self.reports.find_disk_blocker()
            self.round_blocker = self.round_blocker or find_pace_blocker(state, self.clock.time_ms)
            if self.round_blocker is None:
                yield entries.OpenRound(RoundNumber(state.head_round + 1))

    def _plan_finality(self) -> Iterator[Command]:
        state, time_ms = self._state, self.clock.time_ms
        self.finality_blocker = None
        oldest = state.oldest_round
        if not self.is_history_confirmed and (blocker := self.reports.find_archive_blocker()):
            self.finality_blocker = blocker
        elif oldest and oldest.commit and time_ms < self._min_finality_ms:
            message = "the leader has just started, and a volunteer may hold a later certificate"
            self.finality_blocker = Blocker("cold_start", message)
        elif (
            oldest is not None
            and oldest.seal_index is not None
            # The audit planner checks every contribution, and only then reveals the secret.
            and (
                state.audits.revealed_round > state.final_round
                or not state.rules.draws_at_acceptance
            )
            and conditions.find_finality_blocker(state, oldest, time_ms) is None
        ):
            storage_blocker = self.reports.find_storage_blocker(oldest.seal_index)
            self.finality_blocker = self._audits.find_finality_blocker(oldest) or storage_blocker
            if self.finality_blocker is None:
                yield entries.Finalize(oldest.seal_index)

    def _plan_assignments(
        self, now_ms: int, request_draws: Callable[[], bool]
    ) -> Iterator[Command]:
        for packed in self._presences.remove_expired(now_ms):
            self._audits.remove_presence(unpack_presence(packed))
        if now_ms >= self._next_audit_plan_ms and request_draws():
            self._next_audit_plan_ms = now_ms + compute_plan_interval_ms(self._state)
            is_reconnecting = now_ms < self._reconnect_end_ms
            yield from self._audits.plan_commands(self.clock.time_ms, is_reconnecting)
        self.finality_blocker = self._audits.blocker or self.finality_blocker
        yield from self._plan_substitutes(now_ms)

    def _plan_substitutes(self, now_ms: int) -> Iterator[Command]:
        live_indexes: Set[ParticipantIndex] = self._state.participants.keys()
        if self._substitutes.list_incomplete_rounds():
            if now_ms < self._next_substitute_plan_ms:
                self._needs_scheduling = True
                return
            interval_ms = len(self._state.active_hosts) // HOSTS_PER_SUBSTITUTE_PLAN_MS
            self._next_substitute_plan_ms = now_ms + interval_ms
            if now_ms >= self._reconnect_end_ms:
                live_indexes = self._presences.list_indexes()
        candidates = self._presences.iterate_substitutes()
        yield from self._substitutes.plan_commands(self.clock.time_ms, candidates, live_indexes)

    def _count_live_hosts(self) -> int:
        return len(self._presences.list_indexes() & self._state.active_hosts)

    def _needs_tick(self) -> bool:
        state = self._state
        interval_ms = self._settings.compute_tick_interval_ms(state.policy.round_ms)
        if self.clock.time_ms - state.time_ms < interval_ms:
            return False
        deadlines_ms = chain(
            _iterate_deadlines_ms(state),
            [self._min_finality_ms] if state.rounds else [],
            self._audits.iterate_deadlines_ms(),
            self._audits.iterate_takeovers_ms(),
        )
        return any(deadline_ms > state.time_ms for deadline_ms in deadlines_ms)


def _iterate_deadlines_ms(state: LedgerState) -> Iterator[int]:
    """Yield every ledger time at which some condition changes."""
    policy = state.policy
    if open_round := state.open_round:
        # Coverage audits start once a round is a whole length overdue.
        yield open_round.deadline_ms + policy.round_ms
        yield open_round.opened_ms + policy.substitute_timeout_ms
    for round_ in state.rounds.values():
        if round_.window_start_ms is not None:
            yield round_.window_start_ms + state.get_window_ms(round_)
    yield from (item.expiry_ms for item in state.audits.presumed_passes)
