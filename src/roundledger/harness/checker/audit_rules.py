"""The conditions of P6, and the passes that meet them."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain, takewhile

from roundledger.harness.checker.draws import BeaconDraws
from roundledger.harness.checker.timeline import AcceptedHeader, RoundAttempt, Timeline
from roundledger.harness.checker.violations import Check, Violation
from roundledger.protocol.audits import AuditPass
from roundledger.protocol.contributions import Header, hash_header
from roundledger.protocol.manifest import MILLION, Coverage


class AuditRules:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._policy = timeline.run.manifest.policy
        self.draws = BeaconDraws(timeline)
        # The last round that had opened when each header under dispute was challenged.
        self.held_rounds: dict[Header, int] = {}
        # By convicted header: its challengers, until a second auditor or the referee has answered.
        self.unchecked_winners: dict[Header, set[int]] = {}
        self.last_assignment_index = 0
        self._accepted_by_executor: defaultdict[int, list[AcceptedHeader]] = defaultdict(list)

    def accept_header(self, header: Header, log_index: int) -> AcceptedHeader:
        accepted = AcceptedHeader(header, log_index)
        self._timeline.add_contribution(accepted)
        self._accepted_by_executor[header.executor_index].append(accepted)
        return accepted

    def record_pass(self, audit_pass: AuditPass, log_index: int) -> None:
        timeline, auditor_index = self._timeline, audit_pass.auditor_index
        if (accepted := timeline.find_contribution(audit_pass.contribution_id)) is None:
            return
        header = accepted.header
        if hash_header(timeline.run.run_id, header) != audit_pass.header_digest:
            return
        accepted.passes.append((log_index, auditor_index))
        attempt = timeline.attempts[header.slot.round_number][-1]
        if (
            attempt.final_index < log_index
            or header in self.held_rounds
            or auditor_index in (header.slot.host_index, header.executor_index, *accepted.auditors)
            or auditor_index in timeline.conviction_indexes
            or auditor_index in timeline.states[-1].terms.revocations
            or len(accepted.auditors) >= (2 if accepted.needs_repeat else 1)
            or self.last_assignment_index < accepted.audit_start_index
        ):
            return
        accepted.auditors |= {auditor_index}
        accepted.audit_start_index = log_index
        accepted.schedule_repeat_draw(attempt.audit_policy)

    def void_passes(self, offenders: set[int]) -> None:
        timeline = self._timeline
        for attempt in chain(*timeline.attempts[timeline.states[-1].final.round_number + 1 :]):
            policy = timeline.attempts[attempt.round_number][-1].audit_policy
            for accepted in attempt.slots.values():
                accepted.auditors -= offenders
                if not (accepted.auditors or accepted.needs_repeat):
                    accepted.needs_repeat = None
                accepted.schedule_repeat_draw(policy)

    def find_opening_violations(self, log_index: int) -> Iterator[Violation]:
        """Yield the orders and bounds that forbid a new round at `log_index`."""
        state = self._timeline.states[-1]
        if state.terms.is_paused or state.last_opened_round == state.terms.last_round:
            yield Violation(Check.OWNER_ORDER, "the run is paused or has ended")
        final_round = state.final.round_number
        pending = [attempts[-1] for attempts in self._timeline.attempts[final_round + 1 :]]
        if len(pending) >= self._policy.history_bound:
            yield Violation(Check.HISTORY_BOUND, f"{len(pending)} rounds are not final")
        backlog_count = sum(any(self._describe_backlog(item, log_index)) for item in pending)
        if backlog_count >= self._policy.backlog_bound:
            yield Violation(Check.BACKLOG_BOUND, f"{backlog_count} rounds have unfinished audits")

    def find_finality_violations(
        self, attempt: RoundAttempt, log_index: int, time_ms: int
    ) -> Iterator[Violation]:
        elapsed_ms = time_ms - (attempt.window_start_ms or 0)
        if elapsed_ms < self._policy.window_ms:
            yield Violation(Check.CHALLENGE_WINDOW, f"only {elapsed_ms} ms of its window elapsed")
        executors = {accepted.header.executor_index for accepted in attempt.slots.values()}
        for header, last_round in self.held_rounds.items():
            accused = header.executor_index
            if attempt.round_number <= last_round and accused in executors | attempt.slots.keys():
                yield Violation(Check.CHALLENGE_WINDOW, f"participant {accused} is challenged")
        for header, winners in self.unchecked_winners.items():
            unconvicted = winners - self._timeline.conviction_indexes.keys()
            if header.slot.round_number == attempt.round_number and unconvicted:
                message = f"no second auditor checked challenger {min(unconvicted)}"
                yield Violation(Check.REQUIRED_AUDITS, message)
        for description in self._describe_backlog(attempt, log_index):
            yield Violation(Check.REQUIRED_AUDITS, description)
        for description in self.draws.describe_missing_audits(attempt, log_index):
            yield Violation(Check.BEACON_DRAWS, description)
        for description in self._describe_missing_coverage(attempt, log_index):
            yield Violation(Check.REQUIRED_AUDITS, description)

    def _describe_missing_coverage(self, attempt: RoundAttempt, log_index: int) -> Iterator[str]:
        slots, is_latest = attempt.slots, attempt.audit_policy.coverage == Coverage.LATEST
        own_hosts = [host for host, item in slots.items() if item.is_own and is_latest]
        if hosts := [host for host in own_hosts if not self._is_covered(slots[host], log_index)]:
            yield f"no pass covers host {min(hosts)}"
        substituted = {host: item for host, item in slots.items() if not item.is_own}
        slot_counts = Counter(item.header.executor_index for item in substituted.values())
        for host, item in substituted.items():
            is_only_slot = slot_counts[item.header.executor_index] == 1
            if not (self._is_covered if is_only_slot else self._is_passed)(item, log_index):
                yield f"no pass covers the substitute of host {host}"

    def _describe_backlog(self, attempt: RoundAttempt, log_index: int) -> Iterator[str]:
        policy, slots = attempt.audit_policy, attempt.slots
        if not slots:
            return
        if attempt.draw_index < attempt.seal_index:
            yield "its sample is not drawn"
        passed_hosts = {host for host, item in slots.items() if self._is_passed(item, log_index)}
        sample_size = max(1, len(slots) * policy.sample_ppm // MILLION)
        if len(passed_hosts) < sample_size:
            yield f"{len(passed_hosts)} audits passed, and its sample needs {sample_size}"
        sampled_hosts = {host for host, item in slots.items() if item.sample_index < log_index}
        if hosts := sampled_hosts - passed_hosts:
            yield f"the sampled hosts {sorted(hosts)} have no pass"
        if attempt.screened_hosts is None and policy.screen_count:
            yield "its screens are not logged"
        if hosts := (slots.keys() & (attempt.screened_hosts or ())) - passed_hosts:
            yield f"the screened hosts {sorted(hosts)} have no pass"

    def _is_passed(self, accepted: AcceptedHeader, log_index: int) -> bool:
        # A conviction voids an auditor's passes only in rounds that are not final.
        final_index = self._timeline.attempts[accepted.header.slot.round_number][-1].final_index
        return any(
            auditor is None or not self._timeline.is_convicted(auditor, min(log_index, final_index))
            for _, auditor in accepted.passes
        )

    def _is_covered(self, accepted: AcceptedHeader, log_index: int) -> bool:
        """Return whether it has a pass, or a later slot of the same kind and executor has."""
        newest_first = reversed(self._accepted_by_executor[accepted.header.executor_index])
        later = takewhile(lambda item: item.accept_index > accepted.accept_index, newest_first)
        return any(
            item.is_own == accepted.is_own and self._is_passed(item, log_index)
            for item in chain([accepted], later)
        )
