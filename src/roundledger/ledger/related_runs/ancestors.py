"""The status of each ancestor's checkpoint. Its advisories and withdrawals only accumulate."""

from collections.abc import Sequence
from itertools import takewhile

from msgspec.structs import replace

from roundledger.ledger.related_runs.state import Ancestor
from roundledger.ledger.related_runs.verdicts import list_verdicts
from roundledger.ledger.state import LedgerState
from roundledger.protocol.certificates import AncestorStatus
from roundledger.protocol.manifest import compute_run_id
from roundledger.protocol.related_runs import KeyVerdict, VerdictReport, merge_statuses

# Bounds the state and each certificate. Readers ask earlier ancestors themselves.
MAX_ANCESTOR_COUNT = 256


def find_depth(state: LedgerState, run_id: bytes) -> int | None:
    """Return 0 for the parent, 1 for its parent, and so on."""
    ancestors = enumerate(state.related.ancestors)
    return next((depth for depth, item in ancestors if item.link.run_id == run_id), None)


def count_own_ancestors(state: LedgerState) -> int:
    """Count the nearest ancestors that the owner handed over. Only those share participants."""
    owner_key, ancestors = state.manifest.owner_key, state.related.ancestors
    return len(list(takewhile(lambda item: item.owner_key == owner_key, ancestors)))


def awaits_parent_status(state: LedgerState, report: VerdictReport) -> bool:
    """Return whether `report` may state a conviction whose pardon the ledger does not know yet."""
    if not count_own_ancestors(state) or (parent := state.related.ancestors[0]).status:
        return False
    is_of_parent = compute_run_id(report.manifest.body) == parent.link.run_id
    return is_of_parent and bool(report.notice.body.verdicts)


def update_ancestors(
    ancestors: Sequence[Ancestor],
    depth: int,
    statuses: Sequence[AncestorStatus],
    as_of_index: int,
) -> list[Ancestor]:
    """Return `ancestors` after the one at `depth` has stated its own and its ancestors' status."""
    result, is_newer = list(ancestors), as_of_index >= ancestors[depth].as_of_index
    for index, status in enumerate(statuses, depth):
        if index == len(result) or result[index].link.run_id != status.run_id:
            break
        held = result[index]
        # An ancestor's own statement is newer than what its successor has logged of it.
        is_preferred = is_newer and (index == depth or not held.as_of_index or status.is_closed)
        merged = merge_statuses(held.status, status, is_preferred) if held.status else status
        result[index] = replace(held, status=merged)
        if (
            status.parent
            and status.parent_owner_key
            and index + 1 == len(result) < MAX_ANCESTOR_COUNT
        ):
            result.append(Ancestor(status.parent, status.parent_owner_key, status.parent_urls))
    result[depth] = replace(result[depth], as_of_index=max(as_of_index, result[depth].as_of_index))
    return result


def _is_uncounted(state: LedgerState, depth: int, verdict: KeyVerdict) -> bool:
    """Return whether the counts of the ancestor at `depth` ignore the false pass of `verdict`."""
    ancestor = state.related.ancestors[depth]
    if verdict.run_id == ancestor.link.run_id:  # A restore can have closed the run without it.
        closing = state.related.closings.get(verdict.run_id)
        return closing is not None and not any(
            item.has_false_pass and item.verdict_id == verdict.verdict_id
            for item in closing.body.verdicts
        )
    return (
        verdict.is_inherited
        and verdict.verdict_id not in ancestor.recounted_ids
        and all(item.link.run_id != verdict.run_id for item in state.related.ancestors[depth:])
    )


def list_ancestor_statuses(state: LedgerState) -> tuple[AncestorStatus, ...]:
    """Return what certificates say about the ancestors."""
    ancestors = list(takewhile(lambda item: item.status, state.related.ancestors))
    verdicts = list_verdicts(state) if ancestors else ()
    false_passes = [item for item in verdicts if item.has_false_pass]
    own_count, statuses = count_own_ancestors(state), []
    for depth, ancestor in enumerate(ancestors):
        assert ancestor.status
        indexes = {
            item.conviction.participant_index
            for item in (false_passes if depth < own_count else ())
            if _is_uncounted(state, depth, item)
        }
        count = max(len(indexes), ancestor.status.false_passer_count)
        statuses.append(replace(ancestor.status, false_passer_count=count))
    return tuple(statuses)
