"""The headers on which the ledger awaits a verdict, in the referee's order of priority."""

from collections import Counter
from collections.abc import Container, Iterable, Iterator
from enum import Enum, auto
from itertools import chain, islice
from typing import NamedTuple

from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.ledger.audits.pardons import list_replayable_records
from roundledger.ledger.audits.presumed_passes import RETAINED_ROUND_COUNT, list_presumed_passes
from roundledger.ledger.audits.trials import find_final_trial, list_trials
from roundledger.ledger.state import Dispute, LedgerState
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.server.referee.late_audits import (
    iterate_skipped_audits,
    list_last_audits,
    list_overdue_audits,
)
from roundledger.server.referee.struck_work import (
    list_presumed_headers,
    list_readmissible_headers,
    list_unchecked_work,
)

# A run without auditors can have thousands pending, and each case has a task.
MAX_AUDIT_CASES = 32
# Overdue audits at a time. With more, they could occupy a worker, which no dispute can suspend.
MAX_OVERDUE_CASES = 2
# This long after a window, the ledger lists a paused auditor as offline, however short rounds are.
OFFLINE_DETECTION_MS = 30_000


class Case(NamedTuple):
    header: SignedHeader
    # The per-stripe digests of the slot's base.
    stripe_weights: tuple[Digest, ...]

    @property
    def slot(self) -> Slot:
        return self.header.body.slot

    @property
    def named_digest(self) -> Digest | None:
        """It tells the slot's level."""
        return self.header.exclusions_digest


class _Urgency(Enum):
    UNDECIDED = auto()
    HOLDS_ROUNDS = auto()
    HOLDS_NOTHING = auto()


class Share(NamedTuple):
    """The part of equally urgent cases with which one of several referees starts."""

    position: int = 0
    referee_count: int = 1
    # The cases that each referee is assumed to run at once.
    lane_count: int = 0
    # Those that this referee has started, or whose owners have had the time to settle them.
    taken_cases: Container[Case] = ()

    def get_owner(self, case: Case) -> int:
        return (case.slot.round_number + case.slot.host_index) % self.referee_count

    def order_cases(self, cases: Iterable[Case]) -> list[Case]:
        return sorted(cases, key=lambda case: self.get_owner(case) != self.position)

    def select_own_cases(self, cases: Iterable[Case]) -> list[Case]:
        return [case for case in cases if self.get_owner(case) == self.position]

    def select_available_cases(self, cases: Iterable[Case]) -> list[Case]:
        """Return all but those that their owners are probably running, the last foreign one first.

        An owner and a referee that helps it thus reach the same case as late as possible.
        """
        own, queued, owner_counts = list[Case](), list[Case](), Counter[int]()
        for case in dict.fromkeys(cases):
            owner_counts[owner := self.get_owner(case)] += 1
            if owner == self.position or case in self.taken_cases:
                own.append(case)
            elif owner_counts[owner] > self.lane_count:
                queued.append(case)
        return own + queued[::-1]


WHOLE_SHARE = Share()


def list_cases(
    state: LedgerState,
    suspected: Iterable[Case] = (),
    hinted: Iterable[Case] = (),
    share: Share = WHOLE_SHARE,
) -> list[Case]:
    """Put first what is most likely a fake on which hosts are training, then what holds finality.

    A key's false challenges then cannot delay a verdict that matters. `suspected` are the slots of
    equivocations. They hold finality, unlike the rechecks of final rounds. A true one of `hinted`
    needs its execution anyway, and a key can send only one false one.
    """

    def build_case(header: SignedHeader) -> Case:
        return Case(header, state.get_stripe_weights(header.body))

    def build_trial_case(header: SignedHeader) -> Case:
        final_trial = find_final_trial(state, header.body)
        return Case(header, final_trial.stripe_weights) if final_trial else build_case(header)

    struck = list_unchecked_work(state)
    influential = [item for item in struck if item.influenced_round]
    disputed: dict[_Urgency, list[Case]] = {urgency: [] for urgency in _Urgency}
    for dispute in state.disputes:
        case = Case(dispute.challenge.body.header, dispute.stripe_weights)
        disputed[_rank_dispute(state, dispute)].append(case)
    hinted, suspect_indexes = list(hinted), set(state.convictions)
    # Each of these can restart the open round, which loses the time until its verdict.
    tainting = [
        *(build_case(item.header) for item in influential if not item.has_pass),
        *_select_first_cases(state, disputed[_Urgency.UNDECIDED], suspect_indexes),
        *_select_first_cases(state, hinted, suspect_indexes),
    ]
    checks = [item.header for item in struck if item.influenced_round or item.has_fraud_proof]
    holding = [*map(build_case, (*checks, *list_last_audits(state))), *_list_expiring_cases(state)]
    urgent_groups = (
        disputed[_Urgency.UNDECIDED],
        hinted,
        disputed[_Urgency.HOLDS_ROUNDS],
        sorted(holding, key=lambda case: case.slot.round_number),
    )
    replayable = (
        Case(item.signed_header, round_.base.stripe_weights)
        for round_ in state.open_rounds
        for item in list_replayable_records(state, round_)
    )
    tasks = list_referee_audits(state)
    overdue = list_overdue_audits(state, MAX_AUDIT_CASES) if _has_online_auditor(state) else []
    presumed = (Case(item.header, item.stripe_weights) for item in list_presumed_passes(state))

    def iterate_audits(is_final: bool) -> Iterator[Case]:
        for task in tasks:
            slot = task.header.body.slot
            is_selected = (slot.round_number <= state.final_round) == is_final
            if is_selected and not has_removed_data(state, slot):
                yield Case(task.header, task.stripe_weights)

    cases = chain(
        share.select_available_cases(tainting),
        *map(share.select_own_cases, urgent_groups),
        tainting,
        *urgent_groups,
        share.order_cases(disputed[_Urgency.HOLDS_NOTHING]),
        share.order_cases(build_case(item.header) for item in struck),
        replayable,
        map(build_case, list_readmissible_headers(state)),
        islice(iterate_audits(is_final=False), MAX_AUDIT_CASES),
        islice(map(build_case, iterate_skipped_audits(state)), MAX_AUDIT_CASES),
        suspected,
        share.order_cases(map(build_trial_case, list_trials(state))),
        share.order_cases(map(build_case, list_presumed_headers(state))),
        iterate_audits(is_final=True),
        islice(share.order_cases(presumed), MAX_AUDIT_CASES),
        share.order_cases(map(build_case, overdue))[:MAX_OVERDUE_CASES],
    )
    return list(dict.fromkeys(cases))


def _has_online_auditor(state: LedgerState) -> bool:
    """Return whether one is online well after the oldest round's window.

    While all have paused, the run slows down at its bounds, and the referee does not replace them.
    """
    round_ = state.oldest_round
    if not (round_ and state.audits.pool.online) or round_.window_start_ms is None:
        return False
    window_end_ms = round_.window_start_ms + state.get_window_ms(round_)
    return state.time_ms >= window_end_ms + OFFLINE_DETECTION_MS


def _select_first_cases(
    state: LedgerState, cases: Iterable[Case], suspect_indexes: set[ParticipantIndex]
) -> list[Case]:
    """Return the cases that have no party in `suspect_indexes`, and add their parties to it.

    A faulty key both fakes and challenges, and any one of its cases convicts it.
    """
    selected = []
    for case in cases:
        disputes = state.list_disputes(case.header.body)
        challengers = {item.challenge.body.challenger_index for item in disputes}
        party_indexes = {case.header.body.executor_index, *challengers - state.convictions.keys()}
        if suspect_indexes.isdisjoint(party_indexes):
            suspect_indexes |= party_indexes
            selected.append(case)
    return selected


def _list_expiring_cases(state: LedgerState) -> list[Case]:
    """Return the presumed passes with half of their time left, which no load may make expire."""
    max_expiry_ms = state.time_ms + RETAINED_ROUND_COUNT // 2 * state.policy.round_ms
    expiring = [item for item in list_presumed_passes(state) if item.expiry_ms <= max_expiry_ms]
    return [Case(item.header, item.stripe_weights) for item in expiring[:MAX_AUDIT_CASES]]


def _rank_dispute(state: LedgerState, dispute: Dispute) -> _Urgency:
    """One verdict convicts a faulty key, so its other disputes cannot delay those of the next."""
    if dispute.header.executor_index in state.convictions:
        has_passer = any(index not in state.convictions for index in dispute.auditor_indexes)
        return _Urgency.HOLDS_ROUNDS if has_passer else _Urgency.HOLDS_NOTHING
    is_discredited = dispute.challenge.body.challenger_index in state.convictions
    return _Urgency.HOLDS_ROUNDS if is_discredited else _Urgency.UNDECIDED
