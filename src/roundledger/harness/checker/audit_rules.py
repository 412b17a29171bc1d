"""Conditions that P6 implies, whatever the beacon draws."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import takewhile

from roundledger.harness.checker.timeline import AcceptedHeader, RoundAttempt, Timeline
from roundledger.harness.checker.violations import Check, Violation
from roundledger.protocol.contributions import Header, hash_header
from roundledger.protocol.digests import Digest
from roundledger.protocol.manifest import MILLION, Coverage


class AuditRules:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self._policy = timeline.run.manifest.policy
        self.last_beacon_index = 0
        # The last round that had opened when each header under dispute was challenged.
        self.held_rounds: dict[Header, int] = {}
        # By header digest. Each list is shared with `AcceptedHeader.passes`.
        self.passes: defaultdict[Digest, list[tuple[int, int | None]]] = defaultdict(list)
        self._accepted_by_executor: defaultdict[int, list[AcceptedHeader]] = defaultdict(list)

    def get_passes(self, header: Header) -> list[tuple[int, int | None]]:
        return self.passes[hash_header(self._timeline.run.run_id, header)]

    def accept_header(self, header: Header, log_index: int) -> AcceptedHeader:
        accepted = AcceptedHeader(header, log_index, self.get_passes(header))
        self._accepted_by_executor[header.executor_index].append(accepted)
        return accepted

    def find_opening_violations(self, log_index: int) -> Iterator[Violation]:
        """Yield the bounds that forbid a new round at `log_index`."""
        final_round = self._timeline.states[-1].final.round_number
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
        for description in self._describe_backlog(attempt, log_index):
            yield Violation(Check.REQUIRED_AUDITS, description)
        if self._policy.audit.coverage == Coverage.LATEST:
            slots = attempt.slots.items()
            if hosts := [host for host, item in slots if not self._is_covered(item, log_index)]:
                yield Violation(Check.REQUIRED_AUDITS, f"no pass covers host {min(hosts)}")

    def _describe_backlog(self, attempt: RoundAttempt, log_index: int) -> Iterator[str]:
        policy, slots = self._policy.audit, attempt.slots
        if not slots:
            return
        if self.last_beacon_index < attempt.seal_index:
            yield "its sample is not drawn"
        passed_hosts = {host for host, item in slots.items() if self._is_passed(item, log_index)}
        sample_size = max(1, len(slots) * policy.sample_ppm // MILLION)
        if len(passed_hosts) < sample_size:
            yield f"{len(passed_hosts)} audits passed, and its sample needs {sample_size}"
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
        newest_first = reversed(self._accepted_by_executor[accepted.header.executor_index])
        later = takewhile(lambda item: item.accept_index >= accepted.accept_index, newest_first)
        return any(self._is_passed(item, log_index) for item in later)
