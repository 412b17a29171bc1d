"""Challenges and verdicts, as docs/disputes.md defines them: whom each verdict convicts."""

from collections import defaultdict

from roundledger.harness.checker.audit_rules import AuditRules
from roundledger.harness.checker.effects import ObservedEffects
from roundledger.harness.checker.timeline import Timeline
from roundledger.protocol.audits import Challenge, get_claimed_result
from roundledger.protocol.contributions import Header
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.history import Advisory


class VerdictRules:
    def __init__(self, timeline: Timeline, effects: ObservedEffects, audits: AuditRules) -> None:
        self._timeline = timeline
        self._effects = effects
        self._audits = audits
        # Those that no re-execution has judged and no second auditor has confirmed.
        self._challenges: defaultdict[Header, list[Challenge]] = defaultdict(list)
        self._reported_offenders: defaultdict[int, set[int]] = defaultdict(set)
        for conviction in effects.convictions:
            self._reported_offenders[conviction.log_index].add(conviction.participant_index)

    def open_dispute(self, challenge: Challenge, log_index: int) -> None:
        header = challenge.header.body
        if not self._record_challenge(challenge, log_index):
            return
        self._challenges[header].append(challenge)
        self._audits.unchecked_winners.pop(header, None)
        if self._effects.last_verdict_indexes.get(header, 0) > log_index:
            self._audits.held_rounds.setdefault(header, len(self._timeline.attempts) - 1)

    def confirm_challenge(self, challenge: Challenge, log_index: int) -> None:
        header = challenge.header.body
        winners = self._audits.unchecked_winners.get(header, ())
        if self._record_challenge(challenge, log_index) and winners:
            is_independent = challenge.challenger_index not in winners
            results = {item.result for item in self._challenges[header]}
            if is_independent and challenge.result in results:
                del self._audits.unchecked_winners[header], self._challenges[header]

    def apply_verdict(self, verdict: Verdict, log_index: int) -> set[int]:
        """Return the offenders."""
        header, result, effects = verdict.header.body, verdict.reexecution, self._effects
        reported = self._reported_offenders[log_index]
        if result is None and not reported and effects.last_verdict_indexes[header] != log_index:
            # A pass or a finalization preceded this verdict, so the referee had to re-execute.
            return set()
        self._audits.held_rounds.pop(header, None)
        disproved = {proof.party_index for proof in verdict.fraud_proofs}
        required = disproved & {header.executor_index}
        if result is None:
            # A challenger whose entry was rejected is no party, and may be the second auditor.
            challengers = {item.challenger_index for item in self._challenges[header]}
            self._audits.unchecked_winners[header] = challengers & effects.dispute_parties[header]
            return required | (disproved & reported)

        self._audits.unchecked_winners.pop(header, None)
        challenges = self._challenges.pop(header, [])
        liars = {item.challenger_index for item in challenges if item.result != result}
        disproved.update(liars)
        required.update(liars & effects.dispute_parties[header])
        acceptances = self._timeline.list_acceptances(header)
        is_final = header.slot.round_number <= self._timeline.states[-1].final.round_number
        if result == get_claimed_result(header):
            for accepted in acceptances:
                accepted.passes.append((log_index, None))
                accepted.is_cleared |= not is_final
        else:
            if is_final:
                self._add_advisory(header, log_index)
            required.add(header.executor_index)
            passes = (item for accepted in acceptances for item in accepted.passes)
            disproved.update(auditor for _, auditor in passes if auditor is not None)
        # The ledger may have skipped a logged pass or challenge, and then convicts nobody for it.
        return required | (disproved & reported)

    def _record_challenge(self, challenge: Challenge, log_index: int) -> bool:
        """Return whether its challenger may challenge."""
        timeline, index = self._timeline, challenge.challenger_index
        if index in timeline.conviction_indexes or index in timeline.states[-1].terms.revocations:
            return False
        timeline.challenge_indexes.setdefault((challenge.header.body, index), log_index)
        return True

    def _add_advisory(self, fake: Header, log_index: int) -> None:
        advisories, slot = self._timeline.advisories, fake.slot
        attempt = self._timeline.attempts[slot.round_number][-1]
        if attempt.find_header(slot.host_index, log_index) == fake and all(
            advisory.slot != slot for advisory in advisories
        ):
            advisories.append(Advisory(log_index, slot, fake.executor_index))
