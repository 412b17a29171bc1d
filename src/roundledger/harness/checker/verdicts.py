"""Challenges and verdicts, as docs/reference/disputes.md defines them: whom each entry convicts."""

from collections import defaultdict
from collections.abc import Iterable

from roundledger.harness.checker.audit_rules import AuditRules
from roundledger.harness.checker.inputs import Decision, GroundTruth
from roundledger.harness.checker.rounds import NEVER
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, ViolationLog
from roundledger.protocol import entries
from roundledger.protocol.audits import Challenge, get_claimed_result
from roundledger.protocol.contributions import Header, hash_header
from roundledger.protocol.evidence import Verdict
from roundledger.protocol.games import OpenLateGame
from roundledger.protocol.history import Advisory


class VerdictRules:
    def __init__(
        self, timeline: Timeline, truth: GroundTruth, audits: AuditRules, log: ViolationLog
    ) -> None:
        self._timeline = timeline
        self._truth = truth
        self._audits = audits
        self._log = log
        # Those that no re-execution has judged and no second auditor has confirmed.
        self._challenges: defaultdict[Header, list[Challenge]] = defaultdict(list)

    def apply_command(
        self, command: entries.Command, decision: Decision, log_index: int
    ) -> set[int]:
        """Return whom the entry convicts, and report where the ledger decided otherwise."""
        timeline = self._timeline
        required: set[int] = set()
        disproved: set[int] = set()
        match command:
            case OpenLateGame(challenge):
                key = (challenge.body.header.body, challenge.body.challenger_index)
                timeline.challenge_indexes.setdefault(key, log_index)
            case entries.OpenDispute(challenge) | entries.ConfirmChallenge(challenge):
                header = challenge.body.header.body
                key = (header, challenge.body.challenger_index)
                timeline.challenge_indexes.setdefault(key, log_index)
                if not decision.is_rejected and isinstance(command, entries.OpenDispute):
                    self._audits.dispute_indexes[key] = log_index
                    self._open_dispute(challenge.body)
                elif not decision.is_rejected:
                    self._confirm_challenge(challenge.body, log_index)
            case entries.RecordEquivocation(proof) if proof.is_conflicting:
                header = proof.first.body
                required.add(header.executor_index)
                if not isinstance(command, entries.RecordUntriedEquivocation):
                    self._withdraw_probations(required, header, log_index)
            case entries.RecordVerdict(verdict) if not decision.is_rejected:
                header = verdict.header.body
                required, disproved = self._apply_verdict(verdict, decision.offenders, log_index)
            case entries.RecordVerdict(verdict) if is_proved_false(verdict):
                header = verdict.header.body
                if not self._is_final(header):
                    required.add(header.executor_index)
            case entries.RecordVariation(signed_header) if not decision.is_rejected:
                for header in timeline.list_slot_headers(signed_header.body.slot):
                    self._settle_header(header)
        if not (required or disproved):
            return self._report_convictions(required, disproved, decision, log_index)
        required = {index for index in required if not timeline.is_convicted(index, log_index)}
        # A pardon covers old evidence. A fake that stays in the lineage is a violation by itself.
        is_verdict = isinstance(command, entries.RecordVerdict)
        pardoned = {i for i in required if self._is_pardoned(i, header, is_verdict, log_index)}
        offenders = self._report_convictions(
            required - pardoned, disproved | pardoned, decision, log_index
        )
        timeline.convicted_slots.update((index, header.slot) for index in offenders)
        return offenders

    def _is_pardoned(self, index: int, header: Header, is_verdict: bool, log_index: int) -> bool:
        """Return whether the key's latest pardon may cover its statement about `header`."""
        timeline, slot = self._timeline, header.slot
        if not (pardon_index := timeline.find_pardon_index(index)):
            return False
        if index != header.executor_index:
            verdict_index, _ = timeline.disproved_passes.get((index, slot), (log_index, 0))
            return (index, slot) in timeline.convicted_slots or verdict_index < log_index
        accept_indexes = (item.accept_index for item in timeline.list_acceptances(header))
        is_new = (
            is_verdict
            and max((*accept_indexes, timeline.trial_indexes.get(header, 0))) > pardon_index
        )
        if is_new and log_index > timeline.revision_index:
            return False
        is_old_round = timeline.find_attempt(slot.round_number, pardon_index) is not None
        return is_old_round or (index, slot) in timeline.convicted_slots

    def _withdraw_probations(self, indexes: Iterable[int], header: Header, log_index: int) -> None:
        for index in indexes:
            if not self._is_pardoned(index, header, False, log_index):
                self._timeline.withdraw_probation(index, header.slot, log_index)

    def _report_convictions(
        self, required: set[int], disproved: set[int], decision: Decision, log_index: int
    ) -> set[int]:
        for index in sorted(required - decision.offenders):
            message = f"the evidence at {log_index=} did not convict participant {index}"
            self._log.add_violation(Check.OFFENDER_CONVICTED, message)
        for index in sorted(decision.offenders - required - disproved):
            message = f"participant {index} was convicted at {log_index=}, which proves no offence"
            is_honest = index in self._truth.honest_indexes
            self._log.add_violation(Check.CONVICTION_EVIDENCE, "honest " * is_honest + message)
        return required | (disproved & decision.offenders)

    def _is_final(self, header: Header) -> bool:
        return header.slot.round_number <= self._timeline.states[-1].final.round_number

    def _open_dispute(self, challenge: Challenge) -> None:
        header = challenge.header.body
        self._challenges[header].append(challenge)
        self._audits.unchecked_winners.pop(header, None)
        self._audits.held_rounds[header] = len(self._timeline.attempts) - 1

    def _confirm_challenge(self, challenge: Challenge, log_index: int) -> None:
        header, auditor_index = challenge.header.body, challenge.challenger_index
        winners = self._audits.unchecked_winners.get(header, ())
        if (
            winners
            and auditor_index not in winners
            and not self._timeline.is_barred(auditor_index, log_index)
            and challenge.result in {item.result for item in self._challenges[header]}
        ):
            del self._audits.unchecked_winners[header], self._challenges[header]

    def _apply_verdict(
        self, verdict: Verdict, offenders: frozenset[int], log_index: int
    ) -> tuple[set[int], set[int]]:
        """Return who must be convicted, and who may be, if the ledger kept their statement."""
        header, result = verdict.header.body, verdict.reexecution
        challenges, is_final = self._challenges[header], self._is_final(header)
        is_disputed = self._audits.held_rounds.pop(header, None) is not None
        signers = {proof.party_index for proof in verdict.fraud_proofs}
        required: set[int] = set(signers)
        if is_proved_false(verdict) or self._truth.is_fake(header):
            required.add(header.executor_index)
        false_challengers = (
            i.challenger_index for i in challenges if result not in (None, i.result)
        )
        self._withdraw_probations(
            signers.union(false_challengers) - {header.executor_index}, header, log_index
        )
        if result is None:
            self._audits.unchecked_winners[header] = {item.challenger_index for item in challenges}
            return required, set()

        digest = hash_header(self._timeline.run.run_id, header)
        final_passers = frozenset(self._timeline.final_passers.pop(digest, ()))
        if is_proved_false(verdict):
            required |= final_passers
            self._record_disproved_passes(final_passers, header, offenders, log_index)
            self._timeline.false_pass_convictions.update(
                (index, log_index) for index in (final_passers & offenders) - signers
            )
        self._settle_header(header)
        is_trial = header in self._timeline.trial_indexes and not is_proved_false(verdict)
        if is_trial and self._timeline.is_on_probation(header.executor_index, log_index):
            self._audits.passed_trials.add(header)
        disproved: set[int] = {
            item.challenger_index for item in challenges if item.result != result
        }
        if is_disputed or not is_final:
            required |= disproved
        for accepted in self._timeline.list_acceptances(header):
            if is_proved_false(verdict):
                passers = {auditor for _, auditor in accepted.passes if auditor is not None}
                disproved |= passers
                self._timeline.false_pass_convictions.update(
                    (index, log_index) for index in (passers & offenders) - signers
                )
                # An earlier final round keeps only the passes that count.
                is_kept = self._timeline.is_final_under_revision(header.slot.round_number)
                known = accepted.signers if is_kept or not is_final else accepted.auditors
                is_held = accepted.removal_index == NEVER or accepted.is_presumed_false
                if not is_final or is_held:
                    is_revised = log_index > self._timeline.revision_index
                    required |= known if is_revised else accepted.auditors
                if is_disputed or not is_final or is_held:
                    known |= accepted.voided_signers
                    self._record_disproved_passes(known, header, offenders, log_index)
            else:
                self._audits.record_referee_pass(accepted, log_index)
        if is_final and is_proved_false(verdict):
            self._add_advisory(header, log_index)
        return required, disproved

    def _record_disproved_passes(
        self, signers: frozenset[int], header: Header, offenders: frozenset[int], log_index: int
    ) -> None:
        for index in signers:
            convictions = self._timeline.conviction_indexes.get(index, [])[::2]
            conviction_index = log_index if index in offenders else max(convictions, default=0)
            self._timeline.disproved_passes.setdefault(
                (index, header.slot), (log_index, conviction_index)
            )

    def _settle_header(self, header: Header) -> None:
        self._audits.held_rounds.pop(header, None)
        self._audits.unchecked_winners.pop(header, None)
        self._challenges.pop(header, None)
        self._timeline.judged_headers.add(header)
        for accepted in self._timeline.list_acceptances(header):
            accepted.is_judged = True

    def _add_advisory(self, fake: Header, log_index: int) -> None:
        advisories, slot = self._timeline.advisories, fake.slot
        attempt = self._timeline.attempts[slot.round_number][-1]
        if attempt.find_header(slot.host_index, log_index) == fake and all(
            advisory.slot != slot for advisory in advisories
        ):
            advisories.append(Advisory(log_index, slot, fake.executor_index))


def is_proved_false(verdict: Verdict) -> bool:
    """A fraud proof shows only that a party lied, and an executor can lose on purpose."""
    return verdict.reexecution not in (None, get_claimed_result(verdict.header.body))
