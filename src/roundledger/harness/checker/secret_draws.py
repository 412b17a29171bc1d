"""Version 2 draws audits from a secret, and logs the results. Offline replay repeats the draws."""

from collections.abc import Iterator

from msgspec.structs import replace

from roundledger.harness.checker.draws import Draws
from roundledger.harness.checker.rounds import NEVER, AcceptedHeader, RoundAttempt
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.protocol import entries
from roundledger.protocol.audits import AuditReason
from roundledger.protocol.draws import DrawAudits, DrawKind, SetRepeatRate
from roundledger.protocol.manifest import MILLION, Coverage
from roundledger.protocol.orders import ReplaceBeacon

# An attacker attracts these by being idle.
_STEERABLE_KINDS = frozenset({DrawKind.DUPLICATE, DrawKind.SPARE})


class SecretDraws(Draws):
    def __init__(self, timeline: Timeline, log: ViolationLog) -> None:
        super().__init__(timeline)
        self._log = log
        self._next_undrawn_id = self._repeat_ppm = 0
        # The secrets of this round and of all before it are public.
        self._revealed_round = 0

    def record_acceptance(self, accepted: AcceptedHeader, attempt: RoundAttempt) -> None:
        executor_index, log_index = accepted.header.executor_index, accepted.accept_index
        if count := self._timeline.count_probation(executor_index, log_index):
            self._timeline.probations[executor_index].append((log_index, count - 1))
            accepted.needs_repeat = True
        if self._timeline.is_on_probation(executor_index, log_index):
            accepted.needs_repeat = True
        if accepted.needs_repeat or attempt.audit_policy.sample_ppm == MILLION:
            accepted.sample_index = accepted.accept_index
            self.require_audits(attempt, [accepted.header.slot.host_index])

    def apply_command(self, command: entries.Command, log_index: int, time_ms: int) -> None:
        final_round = self._timeline.states[-1].final.round_number
        match command:
            case DrawAudits():
                self._apply_draws(command, log_index)
            case entries.ApplyOrder(order) if isinstance(order.body.action, ReplaceBeacon):
                self._revealed_round = final_round
            case SetRepeatRate(rate):
                self._repeat_ppm = rate.repeat_ppm
                if self._timeline.revision_2_index > log_index:
                    message = f"{log_index=} sets a repeat rate, although revision 2 does not apply"
                    self._log.add_violation(Check.BEACON_DRAWS, message)
            case entries.OpenRound() if self._timeline.attempts[-1][0].open_index == log_index:
                self._raise_repeat_rate(self._timeline.attempts[-1][0])
            case entries.RevealBeacon():
                self._revealed_round += 1
                if self._revealed_round > final_round + 1:
                    message = f"{log_index=} reveals the secret of a round that is not the oldest"
                    self._log.add_violation(Check.BEACON_DRAWS, message)

    def is_assigned(self, accepted: AcceptedHeader, auditor_index: int) -> bool:
        return bool(accepted.list_draw_kinds(auditor_index) - _STEERABLE_KINDS)

    def record_first_pass(self, accepted: AcceptedHeader, auditor_index: int) -> None:
        if accepted.list_draw_kinds(auditor_index) - _STEERABLE_KINDS == {DrawKind.REPLACEMENT}:
            accepted.needs_repeat = True

    def describe_missing_draws(self, attempt: RoundAttempt, passed_count: int) -> Iterator[str]:
        if attempt.audit_policy.sample_ppm == MILLION or not attempt.slots:
            return
        unselected = (item for item in attempt.slots.values() if item.sample_index == NEVER)
        if any(item.contribution_id >= self._next_undrawn_id for item in unselected):
            yield "its sample is not drawn"
        contributions = self._timeline.iterate_round_contributions(attempt.round_number)
        if all(accepted.sample_index == NEVER for accepted in contributions):
            yield "its sample is empty"

    def describe_missing_audits(self, attempt: RoundAttempt, log_index: int) -> Iterator[str]:
        yield from super().describe_missing_audits(attempt, log_index)
        if self._revealed_round < attempt.round_number:
            yield f"the secret of round {self._revealed_round + 1} is not revealed"
        if attempt.audit_policy.coverage == Coverage.BLOCK:
            # A block consists of rounds that were non-final at the same time.
            first_round = (
                attempt.round_number - self._timeline.run.manifest.policy.history_bound + 1
            )
            covered_hosts = {
                accepted.header.executor_index
                for round_number in range(max(1, first_round), len(self._timeline.attempts))
                for accepted in self._timeline.iterate_round_contributions(round_number)
                if accepted.is_own and accepted.is_reexecuted
            }
            for host, accepted in attempt.slots.items():
                if accepted.is_own and host not in covered_hosts:
                    yield f"no pass covers the block of host {host}"

    def _raise_repeat_rate(self, attempt: RoundAttempt) -> None:
        policy = attempt.audit_policy
        if policy.sample_ppm == MILLION and policy.best_effort and policy.repeat_ppm:
            repeat_ppm = max(policy.repeat_ppm, self._repeat_ppm)
            attempt.audit_policy = replace(policy, repeat_ppm=repeat_ppm)

    def _apply_draws(self, command: DrawAudits, log_index: int) -> None:
        timeline = self._timeline
        self._next_undrawn_id = max(self._next_undrawn_id, command.next_undrawn_id)
        for selection in command.selections:
            if (attempt := timeline.find_attempt(selection.round_number, log_index)) is None:
                continue
            accepted = attempt.slots.get(selection.host_index)
            if accepted is not timeline.find_contribution(selection.contribution_id):
                continue
            if accepted and accepted.removal_index == attempt.final_index == NEVER:
                if selection.reason is AuditReason.SAMPLE:
                    accepted.sample_index = min(accepted.sample_index, log_index)
                if selection.reason is not AuditReason.BEST_EFFORT:
                    self.require_audits(attempt, [selection.host_index])
        for repeat in command.repeats:
            accepted = timeline.find_contribution(repeat.contribution_id)
            if accepted and accepted.awaits_repeat_draw:
                # Offline replay checks the draws of lower rates.
                policy = timeline.attempts[accepted.header.slot.round_number][-1].audit_policy
                accepted.needs_repeat = repeat.is_repeated or policy.repeat_ppm == MILLION
                accepted.awaits_repeat_draw = False
        for draw in command.draws:
            is_public = (
                timeline.states[-1].final.round_number < draw.round_number <= self._revealed_round
            )
            if is_public and draw.kind is DrawKind.ALLOCATED:
                message = f"{log_index=} allocates from a permutation that is already public"
                self._log.add_violation(Check.BEACON_DRAWS, message)
            if accepted := timeline.find_contribution(draw.contribution_id):
                accepted.draws += tuple((index, draw.kind) for index in draw.auditor_indexes)
