"""What convictions and proved fakes remove from the lineage, and the invariant of P4."""

from collections.abc import Container, Iterable, Iterator, Set

from roundledger.harness.checker.inputs import GroundTruth
from roundledger.harness.checker.rounds import NEVER, AcceptedHeader, RoundAttempt
from roundledger.harness.checker.timeline import Timeline
from roundledger.harness.checker.violations import Check, Violation
from roundledger.protocol.contributions import Header
from roundledger.protocol.history import Rollback
from roundledger.protocol.manifest import Rederivation


class RollbackRules:
    """Collects the strikes and taints of one entry, and then rolls back once."""

    def __init__(self, timeline: Timeline, truth: GroundTruth) -> None:
        self._timeline = timeline
        self._truth = truth
        self._is_selective = timeline.run.manifest.policy.rederivation is Rederivation.SELECTIVE
        self._first_struck_round = self._first_tainted_round = NEVER
        # The commits that some final round depends on, through parents and bases.
        self._final_ancestors = {timeline.lineage[0]}

    def strike_keys(self, offenders: Set[int], log_index: int) -> None:
        for attempt in self._timeline.list_pending_attempts():
            for host_index in offenders & (attempt.earlier_hosts | attempt.slots.keys()):
                attempt.barred_hosts.setdefault(host_index, log_index)
            for host_index, accepted in attempt.slots.items():
                if host_index in offenders or accepted.header.executor_index in offenders:
                    self._strike_slot(attempt, accepted, log_index)

    def strike_varying_slot(self, header: Header, log_index: int) -> None:
        slot = header.slot
        attempt = self._timeline.attempts[slot.round_number][-1]
        accepted = attempt.slots.get(slot.host_index)
        if attempt.final_index != NEVER:
            return
        if slot.base_digest == attempt.base_digest:
            if accepted or slot.host_index in attempt.earlier_hosts:
                attempt.barred_hosts.setdefault(slot.host_index, log_index)
            if accepted:
                self._strike_slot(attempt, accepted, log_index)
        for varying in self._timeline.list_slot_headers(slot):
            self.taint_bases(varying)

    def presume_fakes(self, contribution_ids: Iterable[int], won_headers: Container[Header]) -> int:
        """Only struck work that no referee has settled can be presumed false.

        One of `won_headers`, whose challenger won a game, taints and still needs its check.
        Return the first tainted round, or `NEVER`.
        """
        for accepted in filter(None, map(self._timeline.find_contribution, contribution_ids)):
            if accepted.is_struck and not accepted.is_judged:
                accepted.is_presumed_false = accepted.header not in won_headers
                self._taint_influenced_bases(accepted)
        return self._first_tainted_round

    def taint_bases(self, fake: Header) -> None:
        for accepted in self._timeline.list_acceptances(fake):
            self._taint_influenced_bases(accepted)

    def _taint_influenced_bases(self, accepted: AcceptedHeader) -> None:
        """Taint the first later base that was set while it filled its slot, and all after."""
        timeline, round_number = self._timeline, accepted.header.slot.round_number
        if round_number > timeline.states[-1].final.round_number:
            for attempt in timeline.lineage[round_number + 1 :]:
                if accepted.accept_index < attempt.open_index < accepted.removal_index:
                    self._first_tainted_round = min(self._first_tainted_round, attempt.round_number)

    def roll_back(self, log_index: int, time_ms: int) -> None:
        """Start an epoch if the entry struck or tainted anything in the lineage."""
        timeline = self._timeline
        first_round = min(self._first_struck_round, self._first_tainted_round)
        first_reopened_round = self._first_tainted_round if self._is_selective else first_round
        self._first_struck_round = self._first_tainted_round = NEVER
        if not (abandoned := timeline.lineage[first_round:]):
            return
        del timeline.lineage[first_round:]
        for attempt in abandoned:
            attempt.abandon_index = log_index
            if attempt.round_number < first_reopened_round:
                timeline.add_attempt(attempt.build_successor(log_index))
        commits = tuple(attempt.commit for attempt in abandoned if attempt.commit)
        epoch = len(timeline.rollbacks) + 1
        timeline.rollbacks.append(Rollback(epoch, log_index, time_ms, first_round, commits))

    def find_finality_violations(self, attempt: RoundAttempt) -> Iterator[Violation]:
        """No fake may influence a final round, unless a final round holds that fake itself."""
        timeline = self._timeline
        if timeline.run.manifest.format_version > 1:
            for accepted in timeline.iterate_round_contributions(attempt.round_number):
                is_settled = (
                    accepted.is_presumed_false or accepted.header in timeline.judged_headers
                )
                if accepted.is_struck and not is_settled:
                    host_index: int = accepted.header.slot.host_index
                    message = f"no referee checked the struck slot of host {host_index}"
                    yield Violation(Check.CLEAN_LINEAGE, message)
        for host_index, accepted in attempt.slots.items():
            if accepted.header in timeline.judged_headers and self._truth.is_fake(accepted.header):
                yield Violation(
                    Check.CLEAN_LINEAGE, f"it holds the proved fake of host {host_index}"
                )
        ancestors = [attempt]
        while ancestors:
            if (ancestor := ancestors.pop()) in self._final_ancestors:
                continue
            self._final_ancestors.add(ancestor)
            ancestors.extend(filter(None, (ancestor.parent, ancestor.base)))
            final = timeline.attempts[ancestor.round_number][-1]
            for host_index, accepted in ancestor.slots.items():
                is_removed = final.find_header(host_index, NEVER) != accepted.header
                if accepted.is_presumed_false or (
                    is_removed and self._truth.is_fake(accepted.header)
                ):
                    fake = f"host {host_index} in round {ancestor.round_number}"
                    yield Violation(Check.CLEAN_LINEAGE, f"it rests on the removed fake of {fake}")

    def _strike_slot(self, attempt: RoundAttempt, accepted: AcceptedHeader, log_index: int) -> None:
        if accepted.removal_index == NEVER:
            accepted.removal_index, accepted.is_struck = log_index, True
            self._timeline.struck_contributions.append(accepted)
            if attempt.abandon_index == NEVER:
                self._first_struck_round = min(self._first_struck_round, attempt.round_number)
