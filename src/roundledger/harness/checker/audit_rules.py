"""The conditions of P6, and the passes that meet them."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Set
from itertools import chain, takewhile

from roundledger.harness.checker.beacon_draws import BeaconDraws
from roundledger.harness.checker.draws import Draws
from roundledger.harness.checker.inputs import Decision, GroundTruth
from roundledger.harness.checker.rounds import NEVER, AcceptedHeader, RoundAttempt
from roundledger.harness.checker.secret_draws import SecretDraws
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, Violation, ViolationLog
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import Header, hash_header
from roundledger.protocol.manifest import MILLION, Coverage


class AuditRules:
    def __init__(self, timeline: Timeline, truth: GroundTruth, log: ViolationLog) -> None:
        self._timeline = timeline
        self._truth = truth
        self._log = log
        self._policy = timeline.run.manifest.policy
        self.draws: Draws = (
            SecretDraws(timeline, log) if timeline.draws_at_acceptance else BeaconDraws(timeline)
        )
        # The last round that had opened when each header under dispute was challenged.
        self.held_rounds: dict[Header, int] = {}
        # By convicted header: its challengers, until a second auditor or the referee has answered.
        self.unchecked_winners: dict[Header, set[int]] = {}
        # By header and challenger: the log index of the latest dispute that opened.
        self.dispute_indexes: dict[tuple[Header, int], int] = {}
        # The referee has confirmed these, so each later acceptance has its pass.
        self.passed_trials: set[Header] = set()
        self._accepted_by_executor: defaultdict[int, list[AcceptedHeader]] = defaultdict(list)

    def apply_command(
        self, command: entries.Command, decision: Decision, log_index: int, time_ms: int
    ) -> None:
        match command:
            case entries.RecordPasses(passes):
                for audit_pass in dict.fromkeys(signed.body for signed in passes):
                    key = (audit_pass.contribution_id, audit_pass.auditor_index)
                    self._record_pass(audit_pass, key in decision.counted_passes, log_index)
                    accepted = self._timeline.find_contribution(audit_pass.contribution_id)
                    if accepted and key in decision.answered_passes:
                        accepted.signers |= {audit_pass.auditor_index}
            case entries.RecordScreens(seal_index, host_indexes):
                for attempt in self._timeline.list_pending_attempts():
                    if attempt.seal_index == seal_index and attempt.abandon_index == NEVER:
                        attempt.screened_hosts = host_indexes
                        self._repeat_screened(attempt)
                        self.draws.require_audits(attempt, host_indexes)
            case _:
                self.draws.apply_command(command, log_index, time_ms)

    def record_acceptance(self, accepted: AcceptedHeader) -> None:
        header = accepted.header
        self._accepted_by_executor[header.executor_index].append(accepted)
        self.draws.record_acceptance(accepted, self._timeline.lineage[header.slot.round_number])
        if header in self.passed_trials:
            self.record_referee_pass(accepted, accepted.accept_index)
        if header.executor_index in self._truth.honest_indexes and self._truth.is_fake(header):
            message = f"honest participant {header.executor_index} signed a false result"
            self._log.add_violation(Check.HONEST_NOT_CONVICTED, message)

    def record_referee_pass(self, accepted: AcceptedHeader, log_index: int) -> None:
        self._add_pass(accepted, None, log_index)
        attempt = self._timeline.attempts[accepted.header.slot.round_number][-1]
        accepted.is_cleared |= attempt.final_index == NEVER

    def void_passes(self, offenders: Set[int]) -> None:
        for attempt in self._timeline.list_pending_attempts():
            for accepted in self._timeline.iterate_round_contributions(attempt.round_number):
                accepted.auditors -= offenders
                accepted.voided_signers |= accepted.signers & offenders
                if not (accepted.auditors or accepted.needs_repeat):
                    accepted.needs_repeat = None
                accepted.schedule_repeat_draw(attempt.audit_policy)

    def find_opening_violations(self, log_index: int) -> Iterator[Violation]:
        """Yield the orders and bounds that forbid a new round at `log_index`."""
        state = self._timeline.states[-1]
        if state.terms.is_paused or state.last_opened_round == state.terms.last_round:
            yield Violation(Check.OWNER_ORDER, "the run is paused or has ended")
        pending = self._timeline.list_pending_attempts()
        if len(pending) >= self._policy.history_bound:
            yield Violation(Check.HISTORY_BOUND, f"{len(pending)} rounds are not final")
        is_exempt = self._timeline.draws_at_acceptance
        backlog = {
            item.round_number: description
            for item in pending
            for description in self._describe_backlog(item, counts_voided_passes=is_exempt)
        }
        if len(backlog) >= self._policy.backlog_bound:
            yield Violation(Check.BACKLOG_BOUND, f"these rounds have unfinished audits: {backlog}")

    def find_finality_violations(
        self, attempt: RoundAttempt, log_index: int, time_ms: int
    ) -> Iterator[Violation]:
        elapsed_ms = time_ms - (attempt.window_start_ms or 0)
        kept_ms = attempt.window_ms if self._timeline.revision_3_index < log_index else 0
        if elapsed_ms < max(kept_ms, self._timeline.states[-1].terms.window_ms):
            yield Violation(Check.CHALLENGE_WINDOW, f"only {elapsed_ms} ms of its window elapsed")
        # A substitute of an earlier attempt still takes part, unless it was convicted.
        contributions = self._timeline.iterate_round_contributions(attempt.round_number)
        executors = {item.header.executor_index for item in contributions if not item.is_own}
        executors.difference_update(self._timeline.conviction_indexes)
        executors.update(accepted.header.executor_index for accepted in attempt.slots.values())
        for header, last_round in self.held_rounds.items():
            accused = header.executor_index
            if attempt.round_number <= last_round and accused in executors | attempt.slots.keys():
                yield Violation(Check.CHALLENGE_WINDOW, f"participant {accused} is challenged")
        for header, winners in self.unchecked_winners.items():
            # A winner's conviction ends its check, and a later pardon does not resume it.
            unconvicted = {
                index
                for index in winners
                if max(self._timeline.conviction_indexes.get(index, [0])[::2])
                < self.dispute_indexes[header, index]
            }
            if header.slot.round_number == attempt.round_number and unconvicted:
                message = f"no second auditor checked challenger {min(unconvicted)}"
                yield Violation(Check.REQUIRED_AUDITS, message)
        if self._timeline.draws_at_acceptance:
            for description in self._describe_contradicted_passes(attempt):
                yield Violation(Check.REQUIRED_AUDITS, description)
        for description in self._describe_backlog(attempt, counts_voided_passes=False):
            yield Violation(Check.REQUIRED_AUDITS, description)
        for description in self.draws.describe_missing_audits(attempt, log_index):
            yield Violation(Check.BEACON_DRAWS, description)
        for description in self._describe_missing_coverage(attempt):
            yield Violation(Check.REQUIRED_AUDITS, description)

    def _describe_missing_coverage(self, attempt: RoundAttempt) -> Iterator[str]:
        slots, is_latest = attempt.slots, attempt.audit_policy.coverage == Coverage.LATEST
        own_hosts = [host for host, item in slots.items() if item.is_own and is_latest]
        if hosts := [host for host in own_hosts if not self._is_covered(slots[host])]:
            yield f"no pass covers host {min(hosts)}"
        substituted = {host: item for host, item in slots.items() if not item.is_own}
        slot_counts = Counter(item.header.executor_index for item in substituted.values())
        for host, item in substituted.items():
            is_only_slot = slot_counts[item.header.executor_index] == 1
            if not (self._is_covered(item) if is_only_slot else item.is_reexecuted):
                yield f"no pass covers the substitute of host {host}"

    def _add_pass(
        self, accepted: AcceptedHeader, auditor_index: int | None, log_index: int
    ) -> None:
        accepted.passes.append((log_index, auditor_index))
        is_honest = auditor_index is None or auditor_index in self._truth.honest_indexes
        if is_honest and self._truth.is_fake(accepted.header):
            message = f"an honest auditor or a referee passed a fake at {log_index=}"
            self._log.add_violation(Check.REQUIRED_AUDITS, message)

    def _record_pass(self, audit_pass: AuditPass, is_counted: bool, log_index: int) -> None:
        timeline, auditor_index = self._timeline, audit_pass.auditor_index
        accepted = timeline.find_contribution(audit_pass.contribution_id)
        if (
            accepted
            and hash_header(timeline.run.run_id, accepted.header) == audit_pass.header_digest
        ):
            self._add_pass(accepted, auditor_index, log_index)
            defect = self._find_pass_defect(accepted, auditor_index, log_index)
        else:
            defect = "it names no accepted header"
        if is_counted and defect:
            message = (
                f"the pass of auditor {auditor_index} at {log_index=} counts although {defect}"
            )
            self._log.add_violation(Check.INDEPENDENT_AUDITOR, message)
        if is_counted and accepted:
            if not accepted.auditors:
                self.draws.record_first_pass(accepted, auditor_index)
            accepted.auditors |= {auditor_index}
            accepted.audit_start_index = log_index
            attempt = timeline.attempts[accepted.header.slot.round_number][-1]
            accepted.schedule_repeat_draw(attempt.audit_policy)

    def _find_pass_defect(
        self, accepted: AcceptedHeader, auditor_index: int, log_index: int
    ) -> str | None:
        header = accepted.header
        if auditor_index in (header.slot.host_index, header.executor_index):
            return "it is of the auditor's own work"
        keys = self._timeline.invite_keys
        if auditor_index in accepted.auditors:
            return "it repeats the auditor's own pass"
        parties = (header.slot.host_index, header.executor_index, *accepted.auditors)
        if self._timeline.draws_at_acceptance and keys.get(auditor_index) in map(keys.get, parties):
            return "the auditor has the same operator"
        if self._timeline.is_barred(auditor_index, log_index):
            return "the auditor is convicted or revoked"
        if self._timeline.is_on_probation(auditor_index, log_index):
            return "the auditor is on probation"
        if header in self.held_rounds:
            return "a dispute has exposed the trace"
        if not self.draws.is_assigned(accepted, auditor_index):
            return "the auditor was not drawn"
        return None

    def _describe_backlog(
        self, attempt: RoundAttempt, *, counts_voided_passes: bool
    ) -> Iterator[str]:
        policy, slots = attempt.audit_policy, attempt.slots
        passed_hosts = {
            host
            for host, item in slots.items()
            if item.is_reexecuted or (counts_voided_passes and item.audit_start_index)
        }
        yield from self.draws.describe_missing_draws(attempt, len(passed_hosts))
        sampled_hosts = {host for host, item in slots.items() if item.sample_index != NEVER}
        if hosts := sampled_hosts - passed_hosts:
            yield f"the sampled hosts {sorted(hosts)} have no pass"
        if attempt.screened_hosts is None and policy.screen_count and slots:
            yield "its screens are not logged"
        if hosts := (slots.keys() & (attempt.screened_hosts or ())) - passed_hosts:
            yield f"the screened hosts {sorted(hosts)} have no pass"

    def _repeat_screened(self, attempt: RoundAttempt) -> None:
        if self._timeline.draws_at_acceptance and attempt.audit_policy.sample_ppm == MILLION:
            for host in attempt.slots.keys() & (attempt.screened_hosts or ()):
                attempt.slots[host].needs_repeat, attempt.slots[host].awaits_repeat_draw = (
                    True,
                    False,
                )

    def _describe_contradicted_passes(self, attempt: RoundAttempt) -> Iterator[str]:
        disputed = [
            item for header in self.held_rounds for item in self._timeline.list_acceptances(header)
        ]
        contradicted = {
            index for item in disputed for index in (item.header.executor_index, *item.auditors)
        }
        for host, item in attempt.slots.items():
            is_needed = item.sample_index != NEVER and item.auditors and not item.is_cleared
            if is_needed and item.auditors <= contradicted:
                yield f"an open dispute contradicts every auditor of host {host}"

    def _is_covered(self, accepted: AcceptedHeader) -> bool:
        """Return whether it has a pass, or a later slot of the same kind and executor has."""
        newest_first = reversed(self._accepted_by_executor[accepted.header.executor_index])
        later = takewhile(lambda item: item.accept_index > accepted.accept_index, newest_first)
        return any(
            item.is_own == accepted.is_own and item.is_reexecuted
            for item in chain([accepted], later)
        )
