"""The leader's choice of substitutes for the unfilled slots of a reopened round.

These are heuristics: the entries name their results, so replay does not depend on this module.
"""

from collections import Counter, deque
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice

from roundledger.ledger.rounds import can_substitute
from roundledger.ledger.state import LedgerState, Round
from roundledger.protocol.contributions import SignedHeader
from roundledger.protocol.entries import Appointment, AppointSubstitutes

# While more slots than both of these are unfilled, appointments wait, for at most that many
# substitute timeouts from the round's opening. See journal/goodput.md.
CONGESTED_SLOT_PERCENT = 25
MIN_CONGESTED_SLOT_COUNT = 32
MAX_CONGESTED_TIMEOUTS = 3
# Each prediction of `LateSlots` names at most this share of a roster, which bounds duplicate work.
MAX_LATE_SLOT_PERCENT = 15


class LateSlots:
    """Remembers which slots took longer than the substitute timeout before a round's first seal."""

    def __init__(self, state: LedgerState) -> None:
        self._state = state
        # By round number: the hosts, as a set in order of acceptance.
        self._late_hosts: dict[int, dict[int, None]] = {}

    def record_headers(self, signed_headers: Iterable[SignedHeader]) -> None:
        """Call after the `Accept` entry with `signed_headers` is applied."""
        state, round_ = self._state, self._state.open_round
        if round_ is None or round_.has_roster:
            return
        if state.time_ms > round_.opened_ms + state.policy.substitute_timeout_ms:
            late_hosts = self._late_hosts.setdefault(round_.round_number, {})
            late_hosts |= {signed.body.slot.host_index: None for signed in signed_headers}
            for round_number in self._late_hosts.keys() - state.rounds.keys():
                del self._late_hosts[round_number]

    def predict_late_hosts(self, round_: Round) -> list[int]:
        """Return who unexpectedly needed a substitute in the parent round, then who was slowest."""
        substituted_hosts = []
        if parent := self._state.rounds.get(round_.round_number - 1):
            expected_hosts = set(self._list_slowest_hosts(parent))
            substituted_hosts = [
                host_index
                for host_index, item in reversed(parent.contributions.items())
                if item.header.executor_index != host_index and host_index not in expected_hosts
            ]
        return _limit_hosts(round_, substituted_hosts) + self._list_slowest_hosts(round_)

    def _list_slowest_hosts(self, round_: Round) -> list[int]:
        return _limit_hosts(round_, reversed(self._late_hosts.get(round_.round_number, {})))


def _limit_hosts(round_: Round, host_indexes: Iterable[int]) -> list[int]:
    return list(islice(host_indexes, len(round_.host_indexes) * MAX_LATE_SLOT_PERCENT // 100))


def _is_overdue(state: LedgerState, round_: Round, host_index: int, time_ms: int) -> bool:
    """Return whether the unfilled slot of `host_index` should get one more eligible executor."""
    if substitution := round_.substitutions.get(host_index):
        return time_ms >= substitution.next_due_ms
    timeout_ms = 0 if host_index in state.revocations else state.policy.substitute_timeout_ms
    return time_ms >= round_.opened_ms + timeout_ms


def _is_recomputation_congested(state: LedgerState, round_: Round, time_ms: int) -> bool:
    """When many hosts are late, the cause is a shared one, and duplicate work would add to it."""
    slot_count = len(round_.host_indexes)
    max_late_count = max(MIN_CONGESTED_SLOT_COUNT, slot_count * CONGESTED_SLOT_PERCENT // 100)
    return (
        slot_count - len(round_.contributions) > max_late_count
        and time_ms < round_.opened_ms + MAX_CONGESTED_TIMEOUTS * state.policy.substitute_timeout_ms
    )


def _list_used_substitutes(round_: Round) -> set[int]:
    """Return who has filled another's slot of `round_`. A second one makes both need an audit."""
    return {item.header.executor_index for item in round_.list_substituted_contributions()}


def _rank_substitutes(state: LedgerState, round_: Round, candidates: Iterable[int]) -> list[int]:
    """Prefer whoever filled a slot first, since the round waits for its slowest substitute.

    Used substitutes follow, then dedicated auditors. Last are hosts that missed the round, because
    they were slow or gone.
    """
    first_ids: dict[int, int] = {}
    for contribution in round_.contributions.values():
        first_ids.setdefault(contribution.header.executor_index, contribution.contribution_id)
    first_ids |= dict.fromkeys(_list_used_substitutes(round_), state.next_contribution_id)
    unused_id = state.next_contribution_id + 1
    return sorted(
        candidates,
        key=lambda index: (first_ids.get(index, unused_id), index in state.active_hosts, index),
    )


def _spread_slots(
    state: LedgerState, round_: Round, host_indexes: Iterable[int], candidates: Iterable[int]
) -> Iterator[Appointment]:
    """Give each slot to the next of `candidates` in turn that may take it."""
    queue = deque(candidates)
    for host_index in host_indexes:
        for _ in range(len(queue)):
            queue.rotate(-1)
            if can_substitute(state, round_, host_index, queue[-1]):
                yield Appointment(host_index, queue[-1])
                break


def plan_substitutes(
    state: LedgerState, time_ms: int, candidates: Iterable[int], suspected_hosts: Sequence[int] = ()
) -> AppointSubstitutes | None:
    """Spread the overdue slots of the open round over the live `candidates` that are idle.

    `suspected_hosts` are expected to miss the timeout, the most likely first. Their slots do not
    wait for it, but each takes its own candidate that has filled only its own slot of this round.
    """
    round_ = state.open_round
    if round_ is None or len(round_.contributions) == len(round_.host_indexes):
        return None
    unfilled_hosts = round_.list_unfilled_hosts()
    due_hosts = [host for host in unfilled_hosts if _is_overdue(state, round_, host, time_ms)]
    if _is_recomputation_congested(state, round_, time_ms):
        due_hosts = [host for host in due_hosts if host in state.revocations]
    unsubstituted_hosts = set(unfilled_hosts).difference(round_.substitutions)
    early_hosts = [host for host in dict.fromkeys(suspected_hosts) if host in unsubstituted_hosts]
    if not due_hosts and not early_hosts:
        return None
    workloads = Counter(unfilled_hosts)
    for host_index in unfilled_hosts:
        if substitution := round_.substitutions.get(host_index):
            workloads.update(substitution.executor_indexes)
    idle_candidates = {index for index in candidates if not workloads[index]}
    if not due_hosts:
        idle_candidates &= {item.header.executor_index for item in round_.contributions.values()}
        idle_candidates -= _list_used_substitutes(round_)
        due_hosts = early_hosts[: len(idle_candidates)]
    ranking = _rank_substitutes(state, round_, idle_candidates)
    appointments = tuple(_spread_slots(state, round_, due_hosts, ranking))
    return AppointSubstitutes(round_.open_index, appointments) if appointments else None
