"""The headers on which the ledger awaits a verdict, in the referee's order of priority."""

from collections.abc import Iterable, Iterator
from itertools import chain, islice
from typing import NamedTuple

from roundledger.ledger.audits.duties import list_referee_audits
from roundledger.ledger.audits.pardons import list_replayable_records
from roundledger.ledger.duties import list_struck_checks
from roundledger.ledger.state import LedgerState
from roundledger.ledger.takedowns import has_removed_data
from roundledger.protocol.contributions import SignedHeader, Slot
from roundledger.protocol.digests import Digest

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


def list_cases(
    state: LedgerState, suspected: Iterable[Case] = (), hinted: Iterable[Case] = ()
) -> list[Case]:
    """Put first what is most likely a fake on which hosts are training.

    A key's false challenges then cannot delay a verdict that matters. `suspected` are the slots of
    equivocations. They hold finality, unlike `hinted` and the rechecks of final rounds.
    """
    struck = [
        (item.has_pass, Case(item.header, item.stripe_weights))
        for item in list_struck_checks(state)
    ]
    disputed = [
        (
            dispute.challenge.body.challenger_index in state.convictions,
            Case(dispute.challenge.body.header, dispute.stripe_weights),
        )
        for dispute in state.disputes
    ]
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
        (case for has_pass, case in struck if not has_pass),
        (case for is_discredited, case in disputed if not is_discredited),
        (case for _, case in (*disputed, *struck)),
        replayable,
        islice(iterate_audits(is_final=False), MAX_AUDIT_CASES),
        islice(_iterate_skipped_audits(state), MAX_AUDIT_CASES),
        suspected,
        hinted,
        iterate_audits(is_final=True),
    )
    return list(dict.fromkeys(cases))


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
