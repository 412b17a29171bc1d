"""When a pass stands. Finality, certificates and every report of verified work use only this."""

from collections.abc import Callable, Iterator, Set
from functools import partial

from roundledger.protocol.api.reads import Blocker
from roundledger.protocol.history import FinalContribution, Finding
from roundledger.protocol.identifiers import (
    ParticipantIndex,
    RoundNumber,
)
from roundledger.protocol.manifest import Coverage
from tests.oracle.frozen.audits.coverage import iterate_coverable
from tests.oracle.frozen.audits.lifecycle import PHASE_RULES
from tests.oracle.frozen.audits.pardons import find_conviction, includes_false_pass
from tests.oracle.frozen.audits.state import AuditPhase
from tests.oracle.frozen.state import Contribution, LedgerState, Round


def _list_contradicted_keys(state: LedgerState) -> set[ParticipantIndex]:
    """Return the keys that passed or executed a header that is in an open dispute."""
    return {
        index
        for dispute in state.disputes
        for index in (dispute.header.executor_index, *dispute.auditor_indexes)
    }


def _has_standing_pass(
    contribution: Contribution, contradicted_keys: Set[ParticipantIndex]
) -> bool:
    facts = contribution.audits
    return PHASE_RULES[facts.phase].is_verified and (
        facts.is_passed_by_referee or contradicted_keys.isdisjoint(facts.auditor_indexes)
    )


def is_verified(state: LedgerState, contribution: Contribution) -> bool:
    """Return whether a contribution of a non-final round has a standing pass."""
    contradicted_keys = _list_contradicted_keys(state) if state.disputes else set()
    return _has_standing_pass(contribution, contradicted_keys)


def is_still_verified(
    state: LedgerState, round_number: RoundNumber, contribution: FinalContribution
) -> bool:
    """Return whether a contribution of the final round `round_number` has a standing pass."""
    if contribution.is_passed_by_referee or not contribution.auditor_indexes:
        return contribution.is_reexecuted
    has_only_false_passers = True
    for index in contribution.auditor_indexes:
        if (conviction := find_conviction(state, index, round_number)) is None:
            return True
        has_only_false_passers &= includes_false_pass(state, conviction)
    is_discredited = has_only_false_passers or find_conviction(
        state, contribution.executor_index, round_number
    )
    rechecked_hosts = state.audits.rechecked_hosts.get(round_number, ())
    return not is_discredited or contribution.host_index in rechecked_hosts


def _list_passed(state: LedgerState) -> list[Contribution]:
    """The leader scans every non-final contribution in each pass, so `is_reexecuted` is inlined."""
    return [
        item
        for round_ in state.rounds.values()
        for group in (
            round_.iterate_contributions(),
            round_.abandoned.values(),
            round_.struck.values(),
        )
        for item in group
        if item.audits.auditor_indexes or item.audits.is_passed_by_referee
    ]


def _iterate_weakly_covered(
    state: LedgerState, round_: Round, is_standing: Callable[[Contribution], bool]
) -> Iterator[Contribution]:
    """Yield the unaudited contributions of `round_` that no standing pass covers."""
    weak_ids, covered_indexes = set(), dict[tuple[int, bool], int]()
    for item in _list_passed(state):
        # A varying slot counts as checked.
        if is_standing(item) or item.finding is Finding.VARYING:
            key = item.header.executor_index, item.is_substituted
            covered_indexes[key] = max(covered_indexes.get(key, 0), item.accept_index)
        else:
            weak_ids.add(item.contribution_id)
    for item in iterate_coverable(round_):
        key = executor_index, kind = item.header.executor_index, item.is_substituted
        final_index = state.participants[executor_index].audits.final_covered_indexes[kind]
        if max(final_index, covered_indexes.get(key, 0)) <= item.accept_index:
            yield item
    if round_.audits.policy.coverage is Coverage.BLOCK:
        for item in round_.iterate_contributions():
            if item.audits.block_audit_id in weak_ids:
                yield item


def iterate_lacking_coverage(state: LedgerState, round_: Round) -> Iterator[Contribution]:
    """Yield the unaudited contributions of `round_` that no held pass covers, even once it stands.

    Unlike this, `covered_indexes` can include a pass whose contribution a rollback has dropped.
    """
    return _iterate_weakly_covered(
        state, round_, lambda item: item.audits.phase is not AuditPhase.DROPPED
    )


def find_standing_blocker(state: LedgerState, round_: Round) -> Blocker | None:
    """Return a blocker if `round_` rests on a pass, of any round, that does not stand."""
    contradicted_keys, contributions = (
        _list_contradicted_keys(state),
        round_.iterate_contributions(),
    )
    passed = [item for item in contributions if item.is_reexecuted]
    weak = [item for item in passed if not _has_standing_pass(item, contradicted_keys)]
    if not weak and len(passed) < len(contributions):
        is_standing = partial(_has_standing_pass, contradicted_keys=contradicted_keys)
        weak = list(_iterate_weakly_covered(state, round_, is_standing))
    if not weak:
        return None
    return Blocker(
        "passes",
        f"{len(weak)} contributions of round {round_.round_number} rest on a pass whose repeat "
        "is pending or whose auditor is contradicted in an open dispute",
    )
