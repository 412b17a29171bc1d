"""Repeats the beacon's draws, as docs/formats.md defines them, and tracks the audits they need."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

from roundledger.harness.checker.timeline import NEVER, AcceptedHeader, RoundAttempt, Timeline
from roundledger.protocol.digests import Digest, hash_bytes, hash_values
from roundledger.protocol.manifest import MILLION, Coverage


class BeaconDraws:
    def __init__(self, timeline: Timeline) -> None:
        self._timeline = timeline
        self.beacon_value = timeline.run.manifest.beacon_commitment
        # By round number: the contributions that need a pass, on abandoned bases too.
        self._required: defaultdict[int, dict[AcceptedHeader, None]] = defaultdict(dict)

    def require_audits(self, attempt: RoundAttempt, host_indexes: Iterable[int]) -> None:
        for accepted in filter(None, map(attempt.slots.get, host_indexes)):
            self._required[attempt.round_number][accepted] = None
            accepted.schedule_repeat_draw(attempt.audit_policy)

    def reveal_value(
        self, value: Digest, pending: Sequence[RoundAttempt], log_index: int, time_ms: int
    ) -> None:
        """`pending` holds the rounds of the current lineage that are not final."""
        if hash_bytes("beacon", value) != self.beacon_value:
            return
        self.beacon_value = value
        self._draw_repeats(log_index)
        sealed = [attempt for attempt in pending if attempt.seal_index < log_index]
        for attempt in sealed:
            if attempt.draw_index < attempt.seal_index:
                self._draw_sample(attempt, log_index)
        self._draw_blocks(sealed, time_ms)

    def describe_missing_audits(self, attempt: RoundAttempt, log_index: int) -> Iterator[str]:
        for accepted in self._required[attempt.round_number]:
            executor_index, host = accepted.header.executor_index, accepted.header.slot.host_index
            if accepted.is_cleared or self._timeline.is_convicted(executor_index, log_index):
                continue
            if not accepted.auditors:
                yield f"the selected slot of host {host} has no pass"
            elif accepted.awaits_repeat_draw:
                yield f"the repeat of host {host} is not drawn"
            elif accepted.needs_repeat and len(accepted.auditors) < 2:
                yield f"no second auditor repeated the pass of host {host}"
        if attempt.audit_policy.coverage == Coverage.BLOCK:
            for host, accepted in attempt.slots.items():
                is_covered = accepted.block_draw and accepted.block_draw.is_reexecuted
                if accepted.is_own and not is_covered:
                    yield f"no pass covers the block of host {host}"

    def forget_round(self, round_number: int) -> None:
        self._required.pop(round_number, None)

    def _draw_number(self, purpose: str, round_number: int, index: int) -> int:
        run_id = self._timeline.run.run_id
        digest = hash_values(purpose, run_id, self.beacon_value, round_number, index)
        return int.from_bytes(digest[:8])

    def _draw_sample(self, attempt: RoundAttempt, log_index: int) -> None:
        def count_sample(slot_count: int) -> int:
            return max(1, math.ceil(slot_count * attempt.audit_policy.sample_ppm / MILLION))

        number, slots = attempt.round_number, attempt.slots
        ranking = sorted(slots, key=lambda host: self._draw_number("sample", number, host))
        new_hosts = [host for host in ranking if slots[host].accept_index > attempt.draw_index]
        sample = {host for host in ranking if slots[host].sample_index != NEVER}
        sample.update(new_hosts[: count_sample(len(new_hosts))])
        for host in ranking:
            if len(sample) >= count_sample(len(slots)):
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
        is_overdue = time_ms >= state.last_deadline_ms + policy.round_ms
        if state.open_attempt:
            return is_overdue
        if is_overdue and attempt.parent is state.final:
            return True
        is_at_bound = state.last_opened_round - state.final.round_number >= policy.history_bound
        return last_sealed_round == state.last_opened_round and (
            state.terms.is_paused
            or last_sealed_round == state.terms.last_round
            or (is_at_bound and attempt.parent is state.final)
        )
