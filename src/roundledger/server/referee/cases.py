"""The headers on which the ledger awaits a verdict, in the referee's order of priority."""

from collections.abc import Iterable, Iterator
from enum import Enum, auto
from itertools import chain, islice
from typing import NamedTuple

from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.ledger.audits.hooks import has_pending_audit
from roundledger.ledger.audits.pardons import PROBATION_CONTRIBUTION_COUNT, list_replayable_records
from roundledger.ledger.state import Dispute, LedgerState
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.server.referee.struck_work import list_presumed_headers, list_unchecked_work

# A run without auditors can have thousands pending, and each case has a task.
MAX_AUDIT_CASES = 32
# A skipped audit has timed out at its auditor and all three replacements, if that many exist.
MIN_LATE_AUDITORS = 4
# This many of them have passed a later contribution.
MIN_SKIPPING_AUDITORS = 2


class Case(NamedTuple):
    header: SignedHeader
    # The per-stripe digests of the slot's base.
    stripe_weights: tuple[Digest, ...]

    @property
    def slot(self) -> Slot:
        return self.header.body.slot


class _Urgency(Enum):
    UNDECIDED = auto()
    HOLDS_ROUNDS = auto()
    HOLDS_NOTHING = auto()


class Share(NamedTuple):
    """The part of equally urgent cases with which one of several referees starts."""

    position: int = 0
    referee_count: int = 1

    def order_cases(self, cases: Iterable[Case]) -> list[Case]:
        def is_foreign(case: Case) -> bool:
            number = case.slot.round_number + case.slot.host_index
            return number % self.referee_count != self.position

        return sorted(cases, key=is_foreign)


WHOLE_SHARE = Share()


def list_cases(
    state: LedgerState,
    suspected: Iterable[Case] = (),
    hinted: Iterable[Case] = (),
    share: Share = WHOLE_SHARE,
) -> list[Case]:
    """Put first what is most likely a fake on which hosts are training, then what holds finality.

    A key's false challenges then cannot delay a verdict that matters. `suspected` are the slots of
    equivocations. They hold finality, unlike `hinted` and the rechecks of final rounds.
    """

    def build_case(header: SignedHeader) -> Case:
        return Case(header, state.get_stripe_weights(header.body))

    struck = list_unchecked_work(state)
    influential = [item for item in struck if item.influenced_round]
    disputed: dict[_Urgency, list[Case]] = {urgency: [] for urgency in _Urgency}
    for dispute in state.disputes:
        case = Case(dispute.challenge.body.header, dispute.stripe_weights)
        disputed[_rank_dispute(state, dispute)].append(case)
    passed = (build_case(item.header) for item in influential if item.has_pass)
    urgent_groups = (
        (build_case(item.header) for item in influential if not item.has_pass),
        disputed[_Urgency.UNDECIDED],
        map(build_case, _iterate_first_probation_work(state)),
        disputed[_Urgency.HOLDS_ROUNDS],
        sorted(passed, key=lambda case: case.slot.round_number),
        disputed[_Urgency.HOLDS_NOTHING],
        (build_case(item.header) for item in struck),
    )
    replayable = (
        Case(item.signed_header, round_.base.stripe_weights)
        for round_ in state.open_rounds
        for item in list_replayable_records(state, round_)
    )
    tasks = list_referee_audits(state)

    def iterate_audits(is_final: bool) -> Iterator[Case]:
        for task in tasks:
            slot = task.header.body.slot
            is_selected = (slot.round_number <= state.final_round) == is_final
            if is_selected and not has_removed_data(state, slot):
                yield Case(task.header, task.stripe_weights)

    cases = chain(
        *map(share.order_cases, urgent_groups),
        replayable,
        islice(iterate_audits(is_final=False), MAX_AUDIT_CASES),
        islice(_iterate_skipped_audits(state), MAX_AUDIT_CASES),
        suspected,
        hinted,
        share.order_cases(map(build_case, list_presumed_headers(state))),
        iterate_audits(is_final=True),
    )
    return list(dict.fromkeys(cases))


def _rank_dispute(state: LedgerState, dispute: Dispute) -> _Urgency:
    """One verdict convicts a faulty key, so its other disputes cannot delay those of the next."""
    if dispute.header.executor_index in state.convictions:
        has_passer = any(index not in state.convictions for index in dispute.auditor_indexes)
        return _Urgency.HOLDS_ROUNDS if has_passer else _Urgency.HOLDS_NOTHING
    is_discredited = dispute.challenge.body.challenger_index in state.convictions
    return _Urgency.HOLDS_ROUNDS if is_discredited else _Urgency.UNDECIDED


def _iterate_first_probation_work(state: LedgerState) -> Iterator[SignedHeader]:
    """A machine that is still faulty is then convicted before hosts train on its update."""
    for index in filter(state.audits.is_on_probation, state.audits.probations):
        if state.participants[index].audits.probation_count == PROBATION_CONTRIBUTION_COUNT - 1:
            for round_ in state.rounds.values():
                item = round_.find_contribution(index)
                if item and not item.is_reexecuted and has_pending_audit(state, item):
                    yield item.signed_header


def _iterate_skipped_audits(state: LedgerState) -> Iterator[Case]:
    """Yield the audits that hold finality although their auditors pass later contributions.

    The program may raise on such a slot, and then no reassignment helps. Auditors that have
    paused pass nothing, so their work does not reach the referee.
    """
    pass_ids: dict[int, int] | None = None
    min_late_count = max(
        MIN_SKIPPING_AUDITORS, min(MIN_LATE_AUDITORS, len(state.active_auditors) - 1)
    )
    for audit in state.audits.iterate_audits():
        if len(audit.assignees or audit.assignments) < min_late_count:
            continue
        late_indexes = [index for index, item in audit.assignments.items() if item.is_expired]
        # In version 1, an audit that every live auditor has had is reassigned as soon as it is due.
        is_circulating = len(audit.assignees) >= len(state.audits.capacities)
        is_late = is_circulating or state.time_ms >= audit.deadline_ms
        late_indexes += audit.assignees[: None if is_late else -1]
        if not audit.is_required or len(set(late_indexes)) < min_late_count:
            continue
        pass_ids = _find_latest_passes(state) if pass_ids is None else pass_ids
        active_count = sum(
            pass_ids.get(index, 0) > audit.contribution_id for index in set(late_indexes)
        )
        if active_count >= MIN_SKIPPING_AUDITORS:
            yield Case(audit.signed_header, state.get_stripe_weights(audit.signed_header.body))


def _find_latest_passes(state: LedgerState) -> dict[int, int]:
    """Return the highest contribution id that each auditor has passed in the non-final rounds."""
    pass_ids: dict[int, int] = {}
    for round_ in state.rounds.values():
        for contribution in round_.iterate_contributions():
            for index in contribution.audits.auditor_indexes:
                pass_ids[index] = max(pass_ids.get(index, 0), contribution.contribution_id)
    return pass_ids
