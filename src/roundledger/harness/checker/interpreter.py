"""Derives the timeline from the ledger's entries, by the documented rules.

The load test runs it over a recorded ledger, and the simulator at each entry as it commits.
"""

from collections.abc import Iterable, Iterator, Set
from dataclasses import replace

from roundledger.harness.checker.admissions import AdmissionRules
from roundledger.harness.checker.audit_rules import AuditRules
from roundledger.harness.checker.final_audits import FinalAuditRules
from roundledger.harness.checker.groups import advance_move
from roundledger.harness.checker.inputs import Decision, GroundTruth
from roundledger.harness.checker.levels import LevelRules
from roundledger.harness.checker.orders import apply_order
from roundledger.harness.checker.presumptions import PresumptionRules
from roundledger.harness.checker.probations import ProbationRules
from roundledger.harness.checker.related_runs import RelatedRunRules
from roundledger.harness.checker.rollbacks import RollbackRules
from roundledger.harness.checker.rounds import RoundAttempt
from roundledger.harness.checker.timeline import Member, State, Timeline
from roundledger.harness.checker.verdicts import VerdictRules, is_proved_false
from roundledger.harness.checker.violations import Check, Violation, ViolationLog
from roundledger.harness.loadtest.history import Summary
from roundledger.protocol import entries
from roundledger.protocol.api.reads import Phase
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.encoding import decode
from roundledger.protocol.enrollment import Enrollment, InviteHolder
from roundledger.protocol.games import OpenLateGame, RecordGame
from roundledger.protocol.groups import AdvanceMove
from roundledger.protocol.history import CommittedRound, Variation
from roundledger.protocol.identifiers import ParticipantIndex, RoundNumber
from roundledger.protocol.manifest import verify_manifest
from roundledger.protocol.orders import Order, Probation

# A new round that opens within this share of its length after the last deadline keeps the cadence.
CADENCE_TOLERANCE_PERCENT = 10
IMPORTING_COMMANDS = entries.Enroll, entries.RecordReport, entries.RecordClosing
CLOSED_COMMANDS = (
    entries.OpenDispute,
    entries.RecordVerdict,
    entries.RecordEquivocation,
    entries.SuspectEquivocation,
    entries.RecordVariation,
    OpenLateGame,
    RecordGame,
)


class LedgerInterpreter:
    def __init__(self, timeline: Timeline, truth: GroundTruth, log: ViolationLog) -> None:
        self._timeline = timeline
        self._truth = truth
        self._log = log
        self._audits = AuditRules(timeline, truth, log)
        self._verdicts = VerdictRules(timeline, truth, self._audits, log)
        self._rollbacks = RollbackRules(timeline, truth)
        self._levels = LevelRules(timeline, log)
        self._probations = ProbationRules(timeline, log)
        self._final_audits = FinalAuditRules(timeline, log)
        self._presumptions = PresumptionRules(timeline, truth)
        self._related = RelatedRunRules(timeline, self._probations, log)
        self._admissions = AdmissionRules(timeline.run)
        self._final_round = 0
        self._terms = timeline.states[0].terms
        self._log_index = self._time_ms = self._deadline_ms = 0

    def apply_entry(self, encoded_entry: bytes, decision: Decision) -> None:
        timeline = self._timeline
        self._log_index = log_index = self._log_index + 1
        if encoded_entry:
            entry = decode(encoded_entry, entries.Entry)
            self._time_ms = max(self._time_ms, entry.time_ms)
            command, imports_verdicts = entry.command, isinstance(entry.command, IMPORTING_COMMANDS)
            if self._terms.is_retired and isinstance(command, CLOSED_COMMANDS):
                if not decision.is_rejected:
                    self._report_stale_entry(Check.OWNER_ORDER, "the run is retired")
            elif not imports_verdicts:
                self._convict_offenders(self._verdicts.apply_command(command, decision, log_index))
            if not decision.is_rejected:
                self._apply_command(command)
                self._audits.apply_command(command, decision, log_index, self._time_ms)
                self._related.apply_command(command, log_index)
                self._levels.apply_command(command, decision, log_index)
            if imports_verdicts:
                self._convict_offenders(self._related.judge_convictions(decision, log_index))
            if not decision.is_rejected:
                self._probations.apply_command(command, decision.offenders, log_index)
                self._final_audits.apply_command(command, decision, log_index)
                self._presumptions.apply_command(command)
            self._rollbacks.roll_back(log_index, self._time_ms)
        self._presumptions.record_queue()
        attempts = timeline.lineage[self._final_round :]
        state = State(
            epoch=len(timeline.rollbacks),
            final=attempts[0],
            head=attempts[sum(bool(item.commit) for item in attempts[1:])],
            open_attempts=tuple(
                item for item in attempts if item.get_phase(log_index) == Phase.OPEN
            ),
            last_opened_round=len(timeline.attempts) - 1,
            chain_digest=entries.extend_chain(timeline.states[-1].chain_digest, encoded_entry),
            time_ms=self._time_ms,
            terms=self._terms,
            last_deadline_ms=self._deadline_ms,
        )
        timeline.entries.append(encoded_entry)
        timeline.states.append(state)

    def _apply_command(self, command: entries.Command) -> None:
        timeline, log_index = self._timeline, self._log_index
        match command:
            case entries.Enroll(enrollment):
                self._enroll_key(enrollment)
            case entries.ApplyOrder(order):
                self._apply_order(order.body)
            case entries.ActivateRevision(revision):
                indexes = (
                    timeline.revision_index,
                    timeline.revision_2_index,
                    timeline.revision_3_index,
                )
                if not timeline.draws_at_acceptance or indexes[revision - 1] < log_index:
                    self._report_stale_entry(Check.DURABLE_LEDGER, "no revision applies")
                timeline.revision_index = min(timeline.revision_index, log_index)
                if revision >= 2:
                    timeline.revision_2_index = min(timeline.revision_2_index, log_index)
                if revision >= 3:
                    timeline.revision_3_index = min(timeline.revision_3_index, log_index)
            case entries.OpenRound(round_number):
                self._open_round(round_number)
            case entries.Accept(headers):
                for signed in headers:
                    if timeline.is_admissible(signed.body, log_index):
                        self._accept_header(signed)
            case entries.OpenDispute(challenge):
                if self._terms.has_removed_data(challenge.body.header.body.slot):
                    self._report_stale_entry(Check.OWNER_ORDER, "its slot read removed data")
            case entries.AppointSubstitutes(open_index, appointments):
                for attempt in self._find_open_attempts(open_index):
                    for item in appointments:
                        key = (item.host_index, item.substitute_index)
                        attempt.appointments.setdefault(key, log_index)
            case entries.Seal(open_index):
                for attempt in self._find_open_attempts(open_index):
                    violations = self._find_seal_violations(attempt)
                    self._report_violations(f"round {attempt.round_number} was sealed", violations)
                    attempt.seal_index = log_index
                    if not timeline.draws_at_acceptance:
                        attempt.audit_policy = self._terms.audit_policy
            case entries.Commit():
                self._commit_round(command)
            case entries.RecordVerdict(verdict) if is_proved_false(verdict):
                self._rollbacks.taint_bases(verdict.header.body)
            case entries.RecordVariation(signed_header):
                timeline.variations.append(Variation(log_index, signed_header.body.slot))
                self._rollbacks.strike_varying_slot(signed_header.body, log_index)
            case entries.PresumeFakes(selection):
                if timeline.revision_2_index > log_index:
                    self._report_stale_entry(Check.HONEST_WORK_KEPT, "revision 2 does not apply")
                ids = selection.contribution_ids
                first_round = self._rollbacks.presume_fakes(ids, self._audits.unchecked_winners)
                violations = self._presumptions.find_violations(ids, first_round)
                self._report_violations("struck work was presumed false", violations)
            case AdvanceMove(move_id):
                numbers = move_id.stripe_index, len(timeline.attempts) - 1, self._final_round
                if groups := advance_move(self._terms.groups, *numbers):
                    self._terms = replace(self._terms, groups=groups)
                else:
                    self._report_stale_entry(Check.OWNER_ORDER, "no move may advance")
            case entries.Finalize(seal_index):
                self._finalize_round(seal_index)

    def _accept_header(self, signed: SignedHeader) -> None:
        accepted = self._timeline.accept_header(signed.body, self._log_index)
        accepted.exclusions_digest = signed.exclusions_digest
        self._audits.record_acceptance(accepted)

    def _enroll_key(self, enrollment: Enrollment) -> None:
        timeline, invite, terms = self._timeline, enrollment.invite.body, self._terms
        if (index := invite.fixed_index) is None and isinstance(invite.holder, InviteHolder):
            index = ParticipantIndex(max(invite.holder.min_index, self._admissions.next_index))
            while index in terms.revocations:
                index = ParticipantIndex(index + 1)
        is_revoked = index in terms.revocations or invite.invite_id in terms.revoked_invites
        is_redeemed = index in timeline.members or invite.invite_id in timeline.invite_indexes
        if index is None or is_revoked or is_redeemed:
            self._report_stale_entry(Check.OWNER_ORDER, f"invite {invite.name} is not valid")
            return
        for objection in self._admissions.find_objections(enrollment, terms, self._final_round):
            self._report_stale_entry(Check.OWNER_ORDER, f"invite {invite.name}: {objection}")
        self._admissions.record_enrollment(enrollment, index)
        key, log_index = enrollment.public_key, self._log_index
        timeline.members[index] = Member(log_index, key, invite.is_host, invite.is_auditor)
        timeline.invite_keys[index] = invite.invite_key
        if invite.invite_id:
            timeline.invite_indexes[invite.invite_id] = index
        timeline.probations[index].append((log_index, terms.find_inherited_probation(index)))

    def _report_violations(self, event: str, violations: Iterable[Violation]) -> None:
        for item in violations:
            message = f"{event} at log_index={self._log_index} although {item.message}"
            self._log.add_violation(item.check, message)

    def _report_stale_entry(self, check: Check, reason: str) -> None:
        self._report_violations("the entry took effect", [Violation(check, reason)])

    def _find_open_attempts(self, open_index: int) -> list[RoundAttempt]:
        attempts = self._timeline.states[-1].open_attempts
        if not (matches := [attempt for attempt in attempts if attempt.open_index == open_index]):
            self._report_stale_entry(Check.CONTRIBUTION_SET, f"no open round has {open_index=}")
        return matches

    def _apply_order(self, order: Order) -> None:
        timeline, log_index = self._timeline, self._log_index
        last_opened_round, is_revised = (
            len(timeline.attempts) - 1,
            timeline.revision_index < log_index,
        )
        terms = apply_order(
            self._terms,
            order,
            last_opened_round,
            self._final_round,
            is_revised,
            timeline.revision_3_index < log_index,
            self._timeline.invite_indexes,
        )
        if terms is None:
            self._report_stale_entry(Check.OWNER_ORDER, f"order {order.sequence_number} is void")
            return
        self._terms = self._admissions.apply_order(terms, order.action, last_opened_round)
        match order.action:
            case Probation(index, contribution_count) if index in timeline.members:
                timeline.probations[index].append((log_index, contribution_count))

    def _open_round(self, round_number: int) -> None:
        timeline, log_index, base = self._timeline, self._log_index, self._timeline.lineage[-1]
        if round_number != len(timeline.lineage) or base is not timeline.states[-1].head:
            check = Check.FINAL_ROUND if round_number <= self._final_round else Check.SINGLE_STATE
            self._report_stale_entry(check, f"round {round_number} does not follow the head")
            return
        is_new = round_number == len(timeline.attempts)
        if is_new:
            violations = self._audits.find_opening_violations(log_index)
            self._report_violations(f"round {round_number} opened", violations)
            policy = self._terms.audit_policy
            attempt = RoundAttempt(timeline.run, round_number, base, log_index, log_index, policy)
            attempt.window_ms = self._terms.window_ms
        else:
            attempt = timeline.attempts[round_number][-1].build_successor(log_index, base)
        round_ms = self._terms.round_ms
        delay_ms = self._time_ms - self._deadline_ms
        is_on_time = 0 <= 100 * delay_ms <= CADENCE_TOLERANCE_PERCENT * round_ms
        keeps_cadence = is_new and round_number > 1 and is_on_time
        self._deadline_ms += round_ms + (0 if keeps_cadence else delay_ms)
        attempt.deadline_ms = self._deadline_ms
        timeline.add_attempt(attempt)

    def _find_seal_violations(self, attempt: RoundAttempt) -> Iterator[Violation]:
        timeline, slots, policy = self._timeline, attempt.slots, self._timeline.run.manifest.policy
        if lost := attempt.earlier_hosts.difference(slots, attempt.barred_hosts):
            message = f"it lacks {len(lost)} accepted hosts, such as {min(lost)}"
            yield Violation(Check.HONEST_WORK_KEPT, message)
        new_hosts = slots.keys() - attempt.earlier_hosts
        if absent := [host for host in new_hosts if slots[host].header.executor_index != host]:
            message = f"a substitute filled the slot of host {min(absent)}, which never contributed"
            yield Violation(Check.CONTRIBUTION_SET, message)
        if attempt.roster is not None:
            return
        inactive = {*timeline.list_convicted(self._log_index), *self._terms.revocations}
        delivered_count = len(slots) + len(attempt.barred_hosts.keys() - inactive)
        if delivered_count < policy.min_contributions and not self._terms.is_ended:
            yield Violation(Check.ROUND_DEADLINE, f"it has only {len(slots)} contributions")
        if (remaining_ms := attempt.deadline_ms - self._time_ms) > 0:
            hosts = {index for index, member in timeline.members.items() if member.is_host}
            barred = (*timeline.list_convicted(self._log_index), *attempt.barred_hosts)
            if (
                hosts.difference(slots, barred, self._terms.revocations)
                or not policy.seal_when_complete
            ):
                yield Violation(Check.ROUND_DEADLINE, f"its deadline is in {remaining_ms} ms")

    def _commit_round(self, command: entries.Commit) -> None:
        timeline, parent = self._timeline, self._timeline.states[-1].head
        attempt = timeline.find_attempt(parent.round_number + 1, self._log_index)
        if not attempt or not attempt.has_seal(command.seal_index, Phase.SEALED):
            reason = f"seal_index={command.seal_index} is not that of the round after the head"
            self._report_stale_entry(Check.DURABLE_LEDGER, reason)
            return
        attempt.parent = parent
        attempt.commit = CommittedRound(
            round_number=RoundNumber(attempt.round_number),
            parent_digest=parent.weights_digest,
            seal_index=command.seal_index,
            commit_index=self._log_index,
            committed_ms=self._time_ms,
            contribution_count=len(attempt.slots),
            results=command.results,
        )
        # A round of kept contributions alone keeps the window of its previous commit.
        earlier_attempts = timeline.attempts[attempt.round_number][:-1]
        commit_indexes = [item.commit.commit_index for item in earlier_attempts if item.commit]
        accept_indexes = [accepted.accept_index for accepted in attempt.slots.values()]
        if max(accept_indexes, default=0) >= max(commit_indexes, default=0):
            attempt.window_start_ms = self._time_ms
            attempt.window_ms = max(attempt.window_ms, self._terms.window_ms)

    def _finalize_round(self, seal_index: int) -> None:
        log_index = self._log_index
        attempt = self._timeline.find_attempt(self._final_round + 1, log_index)
        if not attempt or not attempt.has_seal(seal_index, Phase.COMMITTED):
            reason = f"{seal_index=} is not the committed seal of the oldest round"
            self._report_stale_entry(Check.FINAL_ROUND, reason)
            return
        event = f"round {attempt.round_number} became final"
        violations = self._audits.find_finality_violations(attempt, log_index, self._time_ms)
        self._report_violations(event, violations)
        self._report_violations(event, self._rollbacks.find_finality_violations(attempt))
        attempt.final_index, self._final_round = log_index, attempt.round_number
        self._audits.draws.forget_round(attempt.round_number)
        for host_index in attempt.slots:
            self._timeline.credit_indexes.setdefault(host_index, []).append(log_index)

    def _convict_offenders(self, offenders: Set[int]) -> None:
        if not offenders:
            return
        for index in sorted(offenders):
            self._timeline.conviction_indexes.setdefault(index, []).append(self._log_index)
            if index in self._truth.honest_indexes:
                message = f"honest participant {index} was convicted at log_index={self._log_index}"
                self._log.add_violation(Check.HONEST_NOT_CONVICTED, message)
        self._audits.void_passes(offenders)
        self._rollbacks.strike_keys(offenders, self._log_index)


def interpret_ledger(
    summary: Summary, ledger: Iterable[tuple[bytes, Decision]], log: ViolationLog
) -> Timeline:
    timeline = Timeline(verify_manifest(summary.manifest, summary.manifest.body.owner_key))
    honest_indexes = {item.participant_index for item in summary.participants if item.is_honest}
    truth = GroundTruth(honest_indexes, frozenset(summary.fake_headers).__contains__)
    interpreter = LedgerInterpreter(timeline, truth, log)
    for encoded_entry, decision in ledger:
        interpreter.apply_entry(encoded_entry, decision)
    return timeline
