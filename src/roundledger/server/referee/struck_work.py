"""Which struck contributions the referee re-executes, and which it has treated as fakes instead.

Waiting for a check costs finality, and presuming a fake costs the recomputation of every later
round, which all struck work shares. See journal/presumed-fakes.md.
"""

import math
from statistics import fmean
from typing import NamedTuple

from roundledger.ledger.admission import Admission, judge_header
from roundledger.ledger.audits.hooks import list_liable_auditors
from roundledger.ledger.bases import find_first_influenced_round
from roundledger.ledger.duties import list_unchecked_struck
from roundledger.ledger.state import Contribution, LedgerState
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.history import Finding
from roundledger.protocol.identifiers import ContributionId, RoundNumber

# A check that takes less than this share of a round is cheaper than any recomputation.
MIN_CHECK_ROUND_FRACTION = 1 / 20
# From this many round lengths of queued work on, the presumptions that cost little are made.
BUSY_ROUND_COUNT = 1


class StruckWork(NamedTuple):
    contribution_id: ContributionId
    header: SignedHeader
    has_pass: bool
    # Its executor lost a game about it. A presumption then taints, but the check remains.
    has_fraud_proof: bool
    # The first round that a fake would taint. None: no base that is still in use rests on it.
    influenced_round: RoundNumber | None


def list_unchecked_work(state: LedgerState) -> list[StruckWork]:
    return [_describe_work(state, item) for item in list_unchecked_struck(state)]


def _describe_work(state: LedgerState, item: Contribution) -> StruckWork:
    number = find_first_influenced_round(state, item)
    return StruckWork(
        item.contribution_id,
        item.signed_header,
        item.is_reexecuted,
        bool(item.unconfirmed_challenges),
        None if number is None or state.rounds[number].base.is_tainted else number,
    )


def is_neutralized(state: LedgerState, item: Contribution) -> bool:
    """Return whether finding `item` false would taint no base and disprove no pass."""
    is_rejected = item.finding is Finding.PRESUMED_FALSE or item.unconfirmed_challenges
    has_passer = item.audits.voided_indexes or list_liable_auditors(state, item)
    is_harmless = not (has_passer or _describe_work(state, item).influenced_round)
    return bool(item.strike_index and is_rejected and is_harmless)


def list_presumed_headers(state: LedgerState) -> list[SignedHeader]:
    """Return those whose re-execution could still convict a passer."""
    return [
        item.signed_header
        for round_ in state.rounds.values()
        for item in round_.struck.values()
        if item.finding is Finding.PRESUMED_FALSE and list_liable_auditors(state, item)
    ]


def list_readmissible_headers(state: LedgerState) -> list[SignedHeader]:
    """Return the presumed fakes whose executors have returned, and may fill their slots again.

    An honest executor computes the same header again, and its upload waits for the verdict.
    """
    return [
        item.signed_header
        for round_ in state.open_rounds
        for item in round_.struck.values()
        if item.finding is Finding.PRESUMED_FALSE
        and judge_header(state, item.header) is Admission.ADMISSIBLE
    ]


def select_presumed_work(
    state: LedgerState, unchecked: list[StruckWork], execution_ms: float, lane_count: int
) -> list[StruckWork]:
    """`lane_count` executions run at once on all referees, a lower slot in `execution_ms`."""
    slots = [item.header.body.slot for item in unchecked]
    factors = [state.rounds[slot.round_number].get_work_factor(slot.host_index) for slot in slots]
    execution_ms *= fmean(factors or [1])
    round_ms, check_ms = state.policy.round_ms, execution_ms / lane_count
    if not state.rules.presumes_fakes or execution_ms < MIN_CHECK_ROUND_FRACTION * round_ms:
        return []
    is_busy = (len(unchecked) + len(state.disputes)) * check_ms > BUSY_ROUND_COUNT * round_ms
    unchecked = [item for item in unchecked if item.influenced_round or not item.has_fraud_proof]
    selected = [item for item in unchecked if _is_cheap(state, item, is_busy)]
    first_round = min(filter(None, (item.influenced_round for item in selected)), default=None)
    # By the round that they would taint: the checks that the selection leaves necessary.
    numbers = sorted(filter(None, (item.influenced_round for item in unchecked)))
    numbers = [number for number in numbers if not first_round or number < first_round]
    if len({item.header.body.executor_index for item in unchecked}) > 1:
        first_round = _find_cheapest_taint(state, numbers, check_ms / round_ms) or first_round
    if first_round is None:
        return selected
    return [item for item in unchecked if (item.influenced_round or first_round) >= first_round]


def _find_cheapest_taint(
    state: LedgerState, influenced_rounds: list[RoundNumber], check_rounds: float
) -> RoundNumber | None:
    """Return the first round to recompute, or None if no recomputation shortens the run.

    `influenced_rounds` is sorted, and has one element for each check of `check_rounds` round
    lengths. A queue delays the run only at the history bound, or after the last round's window.
    The checks that remain overlap the recomputation.
    """
    policy, newest = state.policy, state.last_opened_round
    end_round = (state.last_round or math.inf) + policy.window_ms / policy.round_ms
    # In round lengths: the delay by the checks so far, and each choice's delay.
    stall_rounds, delays = 0.0, dict[RoundNumber | None, float]()
    for count, number in enumerate(influenced_rounds, len(state.disputes) + 1):
        delays.setdefault(number, max(stall_rounds, newest - number + 1))
        slack_rounds = min(number - 1 + policy.history_bound, end_round) - newest
        stall_rounds = max(stall_rounds, count * check_rounds - slack_rounds)
    delays[None] = stall_rounds
    return min(reversed(delays), key=delays.__getitem__)


def _is_cheap(state: LedgerState, item: StruckWork, is_busy: bool) -> bool:
    """Return whether the presumption recomputes nothing, or what a check probably would too."""
    if item.influenced_round is None:
        return is_busy
    header = item.header.body
    conviction = state.convictions.get(header.executor_index)
    # A machine that has computed one wrong value probably computes it in its own slots too.
    follows_offence = conviction and header.slot.round_number >= conviction.slot.round_number
    return item.has_fraud_proof or bool(is_busy and follows_offence and not item.has_pass)
