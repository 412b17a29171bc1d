"""P6: the bounds, and everything that must precede finality, judged from the logged commands."""

from collections import defaultdict

from roundledger.protocol import entries
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.contributions import hash_header
from roundledger.protocol.manifest import MILLION, Coverage
from roundledger.protocol.orders import AmendAuditPolicy
from tests.simulation.checkers import require_condition, require_equal

# More than this means that reveals draw nothing, and the leader is using up the beacon chain.
MAX_CONSECUTIVE_REVEALS = 5


def _get_coverage_key(header):
    return header.executor_index, header.executor_index == header.slot.host_index


class AuditChecker:
    def __init__(self, run, lineage, oracle, honest_indexes, counts):
        self._run = run
        self._policy = run.manifest.policy
        self._lineage = lineage
        self._oracle = oracle
        self._honest_indexes = honest_indexes
        self._counts = counts
        self._audit_policy = self._policy.audit
        # By seal index.
        self._seal_policies = {}
        self._screened_hosts = {}
        # A kept contribution keeps the draw of its repeat from the terms of an earlier seal.
        self._headers_with_single_passes = set()
        # By beacon value.
        self._reveal_indexes = {}
        self._reveal_count = 0
        # By round number: when the latest accepted work was first committed.
        self._window_starts = {}
        # By header digest.
        self._passing_auditors = defaultdict(set)
        # Headers that the referee passed, or whose round became final with a pass.
        self._irrevocable_passes = set()
        # By disputed header: the last round that its challenges hold.
        self._held_rounds = {}

    def check_entry(self, command, state):
        """Call this after `LineageModel.check_entry`, with the same arguments."""
        lineage = self._lineage
        is_reveal = isinstance(command, entries.RevealBeacon)
        self._reveal_count = count = self._reveal_count + 1 if is_reveal else 0
        require_condition(
            count <= MAX_CONSECUTIVE_REVEALS, "progress", "%d consecutive reveals", count
        )
        match command:
            case entries.ApplyOrder(order) if isinstance(order.body.action, AmendAuditPolicy):
                self._audit_policy = order.body.action.policy
            case entries.OpenRound(number) if number not in lineage.views[-2].rounds:
                self._check_bounds(number, state)
            case entries.Seal():
                self._seal_policies[state.log_index] = self._audit_policy
                if self._audit_policy.repeat_ppm < MILLION:
                    headers = lineage.rounds[lineage.head_round + 1].headers.values()
                    self._headers_with_single_passes.update(headers)
            case entries.Commit():
                self._start_window(lineage.rounds[lineage.head_round], state)
            case entries.RevealBeacon(value):
                self._reveal_indexes[value] = state.log_index
            case entries.RecordScreens(seal_index, host_indexes):
                self._screened_hosts[seal_index] = host_indexes
            case entries.RecordPasses(passes):
                for signed in passes:
                    self._passing_auditors[signed.body.header_digest].add(signed.body.auditor_index)
            case entries.OpenDispute(challenge):
                self._held_rounds[challenge.body.header.body] = len(lineage.rounds)
            case entries.RecordVerdict(verdict):
                self._record_verdict(verdict)

    def check_finalization(self, production_round, time_ms):
        """`production_round` supplies only which contributions were selected, and by what value."""
        round_ = self._lineage.rounds[production_round.round_number]
        subject = f"final round {round_.number}"
        elapsed_ms = time_ms - self._window_starts[round_.number][1]
        has_elapsed = elapsed_ms >= self._policy.window_ms
        require_condition(has_elapsed, "P6", "%s had a window of %d ms", subject, elapsed_ms)
        participants = round_.accepted_hosts | round_.accepted_executors
        for header, last_round in self._held_rounds.items():
            is_accused = header.executor_index in participants - self._lineage.convicted_indexes
            is_held = is_accused and round_.number <= last_round
            require_condition(not is_held, "P6", "a challenge of %s holds %s", header, subject)
        is_secret = (
            self._reveal_indexes.get(production_round.audits.beacon_value, 0) > round_.seal_index
        )
        require_condition(is_secret, "P6", "the beacon value of %s preceded its seal", subject)
        is_screened = not self._awaits_screens(round_)
        require_condition(is_screened, "P6", "%s was not screened", subject)
        reasons = {
            host: item.audits.reason for host, item in production_round.contributions.items()
        }
        self._check_passes(round_, reasons)

    def _check_passes(self, round_, reasons):
        policy, subject = self._seal_policies[round_.seal_index], f"final round {round_.number}"
        sample_size = max(bool(reasons), len(reasons) * policy.sample_ppm / MILLION)
        is_sampled = list(reasons.values()).count(AuditReason.SAMPLE) >= sample_size
        require_condition(is_sampled, "P6", "%s has too small a sample: %s", subject, reasons)
        reasons |= dict.fromkeys(
            self._screened_hosts.get(round_.seal_index, ()), AuditReason.SCREEN
        )
        for host, header in round_.headers.items():
            if reasons[host] not in (None, AuditReason.BEST_EFFORT):
                auditor_count = 1 if header in self._headers_with_single_passes else 2
                has_passed = self._has_passed(header, auditor_count)
                require_condition(has_passed, "P6", "%s lacks a pass of host %d", subject, host)
            is_covered = self._is_covered(header, round_, policy.coverage)
            require_condition(is_covered, "P6", "%s lacks coverage of host %d", subject, host)
            if header.executor_index not in self._honest_indexes and self._oracle.is_fake(header):
                is_unseen = self._honest_indexes.isdisjoint(self._list_auditors(header))
                require_condition(is_unseen, "P4", "an honest auditor passed the fake %s", header)
                self._counts["unaudited_fake_finalized"] += 1
        self._irrevocable_passes.update(
            header
            for header in self._lineage.accept_indexes
            if header.slot.round_number == round_.number and self._has_passed(header)
        )

    def _start_window(self, round_, state):
        start_index, _ = self._window_starts.get(round_.number, (-1, None))
        accept_indexes = map(self._lineage.accept_indexes.get, round_.headers.values())
        if max(accept_indexes, default=0) > start_index:
            self._window_starts[round_.number] = state.log_index, state.time_ms

    def _record_verdict(self, verdict):
        header = verdict.header.body
        self._held_rounds.pop(header, None)
        if verdict.reexecution:
            expected = self._oracle.compute_result(header.slot)
            require_equal(verdict.reexecution, expected, "P7", "the referee's result")
            if not self._oracle.is_fake(header):
                self._irrevocable_passes.add(header)

    def _list_auditors(self, header):
        auditors = self._passing_auditors[hash_header(self._run.run_id, header)]
        parties = {header.slot.host_index, header.executor_index}
        return auditors - parties - self._lineage.convicted_indexes

    def _has_passed(self, header, auditor_count=1):
        return (
            header in self._irrevocable_passes or len(self._list_auditors(header)) >= auditor_count
        )

    def _is_covered(self, header, round_, coverage):
        if self._has_passed(header):
            return True
        key = _get_coverage_key(header)
        if header.executor_index != header.slot.host_index:
            if list(map(_get_coverage_key, round_.headers.values())).count(key) > 1:
                return False
            coverage = Coverage.LATEST
        accept_indexes = self._lineage.accept_indexes
        # A block consists of rounds that were non-final at the same time.
        first_round = header.slot.round_number - self._policy.history_bound + 1
        return coverage is Coverage.NONE or any(
            self._has_passed(other)
            for other, accept_index in accept_indexes.items()
            if _get_coverage_key(other) == key
            and (
                accept_index > accept_indexes[header]
                if coverage is Coverage.LATEST
                else other.slot.round_number >= first_round
            )
        )

    def _awaits_screens(self, round_):
        is_required = self._seal_policies[round_.seal_index].screen_count and round_.headers
        return is_required and round_.seal_index not in self._screened_hosts

    def _is_backlogged(self, round_, state):
        is_undrawn = max(self._reveal_indexes.values(), default=0) < round_.seal_index
        return bool(is_undrawn or self._awaits_screens(round_)) or any(
            item.audits.reason in (AuditReason.SAMPLE, AuditReason.SCREEN)
            and not self._has_passed(item.header)
            for item in state.rounds[round_.number].contributions.values()
        )

    def _check_bounds(self, round_number, state):
        earlier_rounds = list(self._lineage.rounds.values())[self._lineage.final_round : -1]
        backlog_count = sum(self._is_backlogged(round_, state) for round_ in earlier_rounds)
        for name, count, bound in (
            ("history_bound", len(earlier_rounds), self._policy.history_bound),
            ("backlog_bound", backlog_count, self._policy.backlog_bound),
        ):
            require_condition(count < bound, "P6", "round %d opened at %s", round_number, name)
