"""Which struck contributions the referee re-executes, and which it has treated as fakes instead.

Waiting for a check costs finality, and presuming a fake costs the recomputation of every later
round, which all struck work shares. See journal/presumed-fakes.md.
"""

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
# The checks of several keys may take a challenge window, or this many round lengths.
# A longer queue feeds itself: each later conviction strikes the rounds that it keeps from finality.
MIN_QUEUE_ROUND_COUNT = 4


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
    max_count = int(max(state.policy.window_ms, MIN_QUEUE_ROUND_COUNT * round_ms) / check_ms)
    is_shared = len({item.header.body.executor_index for item in unchecked}) > 1
    if is_shared and len(numbers) > max_count:
        first_round = numbers[max_count]
    if first_round is None:
        return selected
    return [item for item in unchecked if (item.influenced_round or first_round) >= first_round]


def _is_cheap(state: LedgerState, item: StruckWork, is_busy: bool) -> bool:
    """Return whether the presumption recomputes nothing, or what a check probably would too."""
    if item.influenced_round is None:
        return is_busy
    header = item.header.body
    conviction = state.convictions.get(header.executor_index)
    # A machine that has computed one wrong value probably computes it in its own slots too.
    follows_offence = conviction and header.slot.round_number >= conviction.slot.round_number
    return item.has_fraud_proof or bool(is_busy and follows_offence and not item.has_pass)
