"""Derives the timeline from the ledger's entries, by the documented rules."""

from collections.abc import Iterable, Iterator

from roundledger.harness.checker.audit_rules import AuditRules
from roundledger.harness.checker.effects import ObservedEffects
from roundledger.harness.checker.orders import apply_order
from roundledger.harness.checker.timeline import NEVER, Member, RoundAttempt, State, Timeline
from roundledger.harness.checker.verdicts import VerdictRules
from roundledger.harness.checker.violations import Check, Violation, ViolationLog
from roundledger.protocol import entries
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.history import CommittedRound, Rollback
from roundledger.protocol.orders import Order, ReplaceBeacon

# A new round that opens within this share of its length after the last deadline keeps the cadence.
CADENCE_TOLERANCE_PERCENT = 10


class LedgerInterpreter:
    def __init__(self, timeline: Timeline, effects: ObservedEffects, log: ViolationLog) -> None:
        self._timeline = timeline
        self._effects = effects
        self._log = log
        self._rules = AuditRules(timeline)
        self._verdicts = VerdictRules(timeline, effects, self._rules)
        # The current lineage by round number. Only its last attempt can be uncommitted.
        self._lineage = [timeline.states[0].final]
        self._final_round = 0
        self._sealed: dict[int, RoundAttempt] = {}
        self._terms = timeline.states[0].terms
        self._log_index = self._time_ms = self._deadline_ms = 0

    def apply_entry(self, encoded_entry: bytes, entry: entries.Entry | None) -> None:
        timeline = self._timeline
        self._log_index += 1
        if entry:
            self._time_ms = max(self._time_ms, entry.time_ms)
            self._apply_command(entry.command)
        last = self._lineage[-1]
        phase = last.get_phase(self._log_index)
        state = State(
            epoch=len(timeline.rollbacks),
            final=self._lineage[self._final_round],
            head=self._lineage[-2] if phase in (Phase.OPEN, Phase.SEALED) else last,
            open_attempt=last if phase == Phase.OPEN else None,
            last_opened_round=len(timeline.attempts) - 1,
            chain_digest=entries.extend_chain(timeline.states[-1].chain_digest, encoded_entry),
            time_ms=self._time_ms,
            terms=self._terms,
            last_deadline_ms=self._deadline_ms,
        )
        timeline.entries.append(encoded_entry)
        timeline.states.append(state)

    def _apply_command(self, command: entries.Command) -> None:
        timeline, log_index, last = self._timeline, self._log_index, self._lineage[-1]
        match command:
            case entries.Enroll(enrollment):
                invite = enrollment.invite.body
                member = Member(log_index, enrollment.public_key, invite.is_host, invite.is_auditor)
                if invite.participant_index not in self._terms.revocations:
                    timeline.members.setdefault(invite.participant_index, member)
            case entries.ApplyOrder(order):
                self._apply_order(order.body)
            case entries.OpenRound(round_number):
                self._open_round(round_number)
            case entries.Accept(headers):
                for header in (signed.body for signed in headers):
                    if timeline.is_admissible(header, log_index):
                        accepted = self._rules.accept_header(header, log_index)
                        last.slots[header.slot.host_index] = accepted
            case entries.AppointSubstitutes(last.open_index, appointments):
                for item in appointments:
                    key = (item.host_index, item.substitute_index)
                    last.appointments.setdefault(key, log_index)
            case entries.Seal(last.open_index) if last.get_phase(log_index) == Phase.OPEN:
                self._seal_round(last)
            case entries.Commit(last.seal_index) if last.commit is None:
                self._commit_round(last, command)
            case entries.RevealBeacon(value):
                pending = self._lineage[self._final_round + 1 :]
                self._rules.draws.reveal_value(value, pending, log_index, self._time_ms)
            case entries.RecordScreens(seal_index, host_indexes) if seal_index in self._sealed:
                self._record_screens(self._sealed[seal_index], host_indexes)
            case entries.AssignAudits(coverage=targets):
                self._rules.last_assignment_index = log_index
                self._require_coverage(targets)
            case entries.RecordPasses(passes):
                for body in (signed.body for signed in passes):
                    self._rules.record_pass(body, log_index)
            case entries.OpenDispute(challenge, final_slot):
                # If a finalization overtakes it, the replica logs it again with a `final_slot`.
                if final_slot or challenge.body.header.body.slot.round_number > self._final_round:
                    self._verdicts.open_dispute(challenge.body, log_index)
            case entries.ConfirmChallenge(challenge):
                self._verdicts.confirm_challenge(challenge.body, log_index)
            case entries.RecordVerdict(verdict):
                self._convict_offenders(self._verdicts.apply_verdict(verdict, log_index))
            case entries.RecordEquivocation(proof) if proof.is_conflicting:
                self._convict_offenders({proof.first.body.executor_index})
            case entries.Finalize(seal_index) if seal_index in self._sealed:
                self._finalize_round(self._sealed[seal_index])

    def _apply_order(self, order: Order) -> None:
        if terms := apply_order(self._terms, order, len(self._timeline.attempts) - 1):
            self._terms = terms
            if isinstance(order.action, ReplaceBeacon):
                self._rules.draws.beacon_value = order.action.commitment

    def _record_screens(self, attempt: RoundAttempt, host_indexes: tuple[int, ...]) -> None:
        if attempt.screened_hosts is None and attempt.abandon_index == NEVER:
            attempt.screened_hosts = host_indexes
            self._rules.draws.require_audits(attempt, host_indexes)

    def _require_coverage(self, targets: Iterable[entries.AuditTarget]) -> None:
        for target in targets:
            if self._final_round < target.round_number < len(self._lineage):
                attempt = self._lineage[target.round_number]
                if attempt.draw_index > attempt.seal_index:
                    self._rules.draws.require_audits(attempt, [target.host_index])

    def _judge_effect(self, event: str, is_observed: bool, violations: Iterable[Violation]) -> bool:
        """Return whether the entry took effect. `violations` count only if it was observed to."""
        if not is_observed:
            return not any(violations) and not self._effects.is_replaced(self._log_index)
        for item in violations:
            message = f"{event} at log_index={self._log_index} although {item.message}"
            self._log.add_violation(item.check, message)
        return True

    def _open_round(self, round_number: int) -> None:
        timeline, log_index, parent = self._timeline, self._log_index, self._lineage[-1]
        is_observed = log_index in self._effects.referenced_indexes
        if is_observed and round_number <= self._final_round:
            message = f"final round {round_number} reopened at log_index={log_index}"
            self._log.add_violation(Check.FINAL_ROUND, message)
        if round_number != len(self._lineage) or parent is not timeline.states[-1].head:
            return
        is_new = round_number == len(timeline.attempts)
        violations = self._rules.find_opening_violations(log_index) if is_new else ()
        if not self._judge_effect(f"round {round_number} opened", is_observed, violations):
            return
        round_ms, delay_ms = (
            timeline.run.manifest.policy.round_ms,
            self._time_ms - self._deadline_ms,
        )
        is_on_time = 0 <= 100 * delay_ms <= CADENCE_TOLERANCE_PERCENT * round_ms
        self._deadline_ms += round_ms + (
            0 if is_new and round_number > 1 and is_on_time else delay_ms
        )
        attempt = RoundAttempt(
            timeline.run, round_number, parent, log_index, self._terms.audit_policy
        )
        attempt.deadline_ms = self._deadline_ms
        if is_new:
            timeline.attempts.append([])
        else:
            self._inherit_slots(attempt, timeline.attempts[round_number][-1])
        timeline.attempts[round_number].append(attempt)
        self._lineage.append(attempt)

    def _inherit_slots(self, attempt: RoundAttempt, previous: RoundAttempt) -> None:
        convicted = self._timeline.conviction_indexes.keys()
        attempt.earlier_hosts = previous.earlier_hosts.union(previous.slots)
        attempt.window_start_ms = previous.window_start_ms
        attempt.appointments = dict(previous.appointments)
        attempt.audit_policy, attempt.draw_index = previous.audit_policy, previous.draw_index
        attempt.roster = previous.roster
        if attempt.roster is None and previous.seal_index != NEVER:
            attempt.roster = frozenset(previous.slots)
        attempt.slots = {
            host_index: accepted
            for host_index, accepted in previous.slots.items()
            if previous.base_digest == attempt.base_digest
            and convicted.isdisjoint((host_index, accepted.header.executor_index))
        }

    def _seal_round(self, attempt: RoundAttempt) -> None:
        violations = self._find_seal_violations(attempt)
        is_observed = self._log_index in self._effects.referenced_indexes
        if self._judge_effect(f"round {attempt.round_number} was sealed", is_observed, violations):
            attempt.seal_index, attempt.audit_policy = self._log_index, self._terms.audit_policy
            self._sealed[self._log_index] = attempt

    def _find_seal_violations(self, attempt: RoundAttempt) -> Iterator[Violation]:
        timeline, slots = self._timeline, attempt.slots
        policy, convicted = timeline.run.manifest.policy, timeline.conviction_indexes
        if lost := attempt.earlier_hosts.difference(slots, convicted):
            message = f"it lacks {len(lost)} accepted hosts, such as {min(lost)}"
            yield Violation(Check.HONEST_WORK_KEPT, message)
        new_hosts = slots.keys() - attempt.earlier_hosts
        if absent := [host for host in new_hosts if slots[host].header.executor_index != host]:
            message = f"a substitute filled the slot of host {min(absent)}, which never contributed"
            yield Violation(Check.CONTRIBUTION_SET, message)
        if attempt.roster is not None:
            return
        if len(slots) < policy.min_contributions and not self._terms.is_ended:
            yield Violation(Check.ROUND_DEADLINE, f"it has only {len(slots)} contributions")
        if (remaining_ms := attempt.deadline_ms - self._time_ms) > 0:
            hosts = {index for index, member in timeline.members.items() if member.is_host}
            absent_hosts = hosts.difference(slots, convicted, self._terms.revocations)
            if absent_hosts or not policy.seal_when_complete:
                yield Violation(Check.ROUND_DEADLINE, f"its deadline is in {remaining_ms} ms")

    def _commit_round(self, attempt: RoundAttempt, command: entries.Commit) -> None:
        attempt.commit = CommittedRound(
            round_number=attempt.round_number,
            parent_digest=attempt.base_digest,
            seal_index=command.seal_index,
            commit_index=self._log_index,
            committed_ms=self._time_ms,
            contribution_count=len(attempt.slots),
            results=command.results,
        )
        # A round of kept contributions alone keeps the window of its previous commit.
        earlier_attempts = self._timeline.attempts[attempt.round_number][:-1]
        commit_indexes = [item.commit.commit_index for item in earlier_attempts if item.commit]
        accept_indexes = [accepted.accept_index for accepted in attempt.slots.values()]
        if max(accept_indexes, default=0) >= max(commit_indexes, default=0):
            attempt.window_start_ms = self._time_ms

    def _finalize_round(self, attempt: RoundAttempt) -> None:
        log_index, round_number = self._log_index, attempt.round_number
        observed_index, observed_round = self._effects.find_next_final_round(log_index)
        if (
            round_number != self._final_round + 1
            or attempt.get_phase(log_index) != Phase.COMMITTED
            or observed_round < round_number
        ):
            return
        is_observed = observed_index < self._effects.repeat_indexes.get(log_index, NEVER)
        violations = self._rules.find_finality_violations(attempt, log_index, self._time_ms)
        if self._judge_effect(f"round {round_number} became final", is_observed, violations):
            attempt.final_index, self._final_round = log_index, round_number
            self._rules.draws.forget_round(round_number)
            for host_index in attempt.slots:
                self._timeline.credit_indexes.setdefault(host_index, []).append(log_index)

    def _convict_offenders(self, offenders: set[int]) -> None:
        timeline = self._timeline
        if not (offenders := offenders - timeline.conviction_indexes.keys()):
            return
        timeline.conviction_indexes.update(dict.fromkeys(offenders, self._log_index))
        self._rules.void_passes(offenders)
        affected_rounds = (
            attempt.round_number
            for attempt in self._lineage[self._final_round + 1 :]
            for host_index, accepted in attempt.slots.items()
            if host_index in offenders or accepted.header.executor_index in offenders
        )
        if (first_round := next(affected_rounds, None)) is None:
            return
        self._lineage, abandoned = self._lineage[:first_round], self._lineage[first_round:]
        for attempt in abandoned:
            attempt.abandon_index = self._log_index
        commits = tuple(attempt.commit for attempt in abandoned if attempt.commit)
        epoch = len(timeline.rollbacks) + 1
        timeline.rollbacks.append(
            Rollback(epoch, self._log_index, self._time_ms, first_round, commits)
        )
