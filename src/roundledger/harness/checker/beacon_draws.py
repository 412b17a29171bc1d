"""Repeats the public draws of a version 1 ledger, as docs/reference/formats.md defines them."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence

from roundledger.harness.checker.draws import Draws
from roundledger.harness.checker.rounds import NEVER, AcceptedHeader, RoundAttempt
from roundledger.harness.checker.timeline import Timeline
from roundledger.protocol import entries
from roundledger.protocol.digests import hash_bytes, hash_values
from roundledger.protocol.manifest import MILLION, Coverage
from roundledger.protocol.orders import ReplaceBeacon


def _count_sample(attempt: RoundAttempt, slot_count: int) -> int:
    return max(1, math.ceil(slot_count * attempt.audit_policy.sample_ppm / MILLION))


class BeaconDraws(Draws):
    def __init__(self, timeline: Timeline) -> None:
        super().__init__(timeline)
        self._beacon_value = timeline.run.manifest.beacon_commitment
        self._last_assignment_index = 0

    def apply_command(self, command: entries.Command, log_index: int, time_ms: int) -> None:
        attempts = self._timeline.list_pending_attempts()
        sealed = [item for item in attempts if item.seal_index < log_index < item.abandon_index]
        match command:
            case entries.ApplyOrder(order) if isinstance(order.body.action, ReplaceBeacon):
                self._beacon_value = order.body.action.commitment
            case entries.RevealBeacon(value) if hash_bytes("beacon", value) == self._beacon_value:
                self._beacon_value = value
                self._draw_repeats(log_index)
                for attempt in sealed:
                    if attempt.draw_index < attempt.seal_index:
                        self._draw_sample(attempt, log_index)
                self._draw_blocks(sealed, time_ms)
            case entries.AssignAudits(coverage=targets):
                self._last_assignment_index = log_index
                drawn = {
                    item.round_number: item for item in sealed if item.draw_index > item.seal_index
                }
                for target in targets:
                    if target.round_number in drawn:
                        self.require_audits(drawn[target.round_number], [target.host_index])

    def record_acceptance(self, accepted: AcceptedHeader, attempt: RoundAttempt) -> None:
        """The draw follows the seal."""

    def record_first_pass(self, accepted: AcceptedHeader, auditor_index: int) -> None:
        """Only the beacon decides on a repeat."""

    def is_assigned(self, accepted: AcceptedHeader, auditor_index: int) -> bool:
        return self._last_assignment_index >= accepted.audit_start_index

    def describe_missing_draws(self, attempt: RoundAttempt, passed_count: int) -> Iterator[str]:
        if attempt.draw_index < attempt.seal_index:
            yield "its sample is not drawn"
        if attempt.slots and passed_count < (size := _count_sample(attempt, len(attempt.slots))):
            yield f"{passed_count} audits passed, and its sample needs {size}"

    def describe_missing_audits(self, attempt: RoundAttempt, log_index: int) -> Iterator[str]:
        yield from super().describe_missing_audits(attempt, log_index)
        if attempt.audit_policy.coverage == Coverage.BLOCK:
            for host, accepted in attempt.slots.items():
                is_covered = accepted.block_draw and accepted.block_draw.is_reexecuted
                if accepted.is_own and not is_covered:
                    yield f"no pass covers the block of host {host}"

    def _draw_number(self, purpose: str, round_number: int, index: int) -> int:
        run_id = self._timeline.run.run_id
        digest = hash_values(purpose, run_id, self._beacon_value, round_number, index)
        return int.from_bytes(digest[:8])

    def _draw_sample(self, attempt: RoundAttempt, log_index: int) -> None:
        number, slots = attempt.round_number, attempt.slots
        ranking = sorted(slots, key=lambda host: self._draw_number("sample", number, host))
        new_hosts = [host for host in ranking if slots[host].accept_index > attempt.draw_index]
        sample = {host for host in ranking if slots[host].sample_index != NEVER}
        sample.update(new_hosts[: _count_sample(attempt, len(new_hosts))])
        for host in ranking:
            if len(sample) >= _count_sample(attempt, len(slots)):
                break
            sample.add(host)
        added_hosts = sorted(host for host in sample if slots[host].sample_index == NEVER)
        for host in added_hosts:
            slots[host].sample_index = log_index
        self.require_audits(attempt, added_hosts)
        attempt.draw_index = log_index

    def _draw_repeats(self, log_index: int) -> None:
        for number, required in self._required.items():
            repeat_ppm = self._timeline.attempts[number][-1].audit_policy.repeat_ppm
            for accepted in required:
                if accepted.awaits_repeat_draw:
                    draw = self._draw_number("repeat", number, accepted.header.slot.host_index)
                    accepted.needs_repeat = draw % MILLION < repeat_ppm
                    accepted.awaits_repeat_draw, accepted.audit_start_index = False, log_index

    def _draw_blocks(self, sealed: Sequence[RoundAttempt], time_ms: int) -> None:
        blocks: defaultdict[int, list[tuple[RoundAttempt, int]]] = defaultdict(list)
        due_executors, last_round = set(), 0
        for attempt in (item for item in sealed if item.audit_policy.coverage == Coverage.BLOCK):
            is_due = self._is_block_due(attempt, sealed[-1].round_number, time_ms)
            for host, accepted in sorted(attempt.slots.items()):
                if accepted.block_draw is None and accepted.is_own:
                    blocks[accepted.header.executor_index].append((attempt, host))
                    last_round = attempt.round_number
                    if is_due:
                        due_executors.add(accepted.header.executor_index)
        for executor_index, block in blocks.items():
            first = block[0][0]
            digest = hash_values("rank", self._timeline.run.run_id, executor_index)
            if executor_index in due_executors or any(
                (int.from_bytes(digest[:7]) - number) % first.audit_policy.coverage_rounds == 0
                for number in range(first.round_number, last_round + 1)
            ):
                draw = self._draw_number("block", last_round, executor_index)
                drawn_attempt, drawn_host = block[draw % len(block)]
                self.require_audits(drawn_attempt, [drawn_host])
                for attempt, host in block:
                    attempt.slots[host].block_draw = drawn_attempt.slots[drawn_host]

    def _is_block_due(self, attempt: RoundAttempt, last_sealed_round: int, time_ms: int) -> bool:
        """Return whether a block from `attempt` on is full, or no later round is expected."""
        state, policy = self._timeline.states[-1], self._timeline.run.manifest.policy
        if last_sealed_round + 1 - attempt.round_number >= attempt.audit_policy.coverage_rounds:
            return True
        is_overdue = time_ms >= state.last_deadline_ms + state.terms.round_ms
        if state.open_attempts:
            return is_overdue
        is_oldest = attempt.round_number == state.final.round_number + 1
        if is_overdue and is_oldest:
            return True
        is_at_bound = state.last_opened_round - state.final.round_number >= policy.history_bound
        return last_sealed_round == state.last_opened_round and (
            state.terms.is_paused
            or last_sealed_round == state.terms.last_round
            or (is_at_bound and is_oldest)
        )
