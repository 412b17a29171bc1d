"""Names a convicted key's final contributions to the ledger, which has them audited again."""

from collections.abc import Awaitable, Callable

from roundledger.ledger.audits.final_audits import MAX_PENDING_FINAL_AUDITS, is_slot_settled
from roundledger.ledger.state import LedgerState
from roundledger.protocol.contributions import Header
from roundledger.protocol.entries import FinalSlot
from roundledger.protocol.final_audits import FinalAuditBatch, FinalAuditTarget, RequestFinalAudits
from roundledger.protocol.identifiers import RoundNumber
from roundledger.server.replica.state.final_rounds import FinalRounds

# Each audit downloads the weights of an old round, so a large model has fewer at once.
MAX_PENDING_PARAMETER_COUNT = 2**31
AUDITS_PER_READY_AUDITOR = 2
MAX_ROUNDS_PER_BATCH = 32


def _count_free_capacity(state: LedgerState) -> int:
    max_count = min(
        MAX_PENDING_FINAL_AUDITS,
        MAX_PENDING_PARAMETER_COUNT // state.manifest.recipe.parameter_count,
        AUDITS_PER_READY_AUDITOR * max(1, len(state.audits.pool.ready)),
    )
    return max(1, max_count) - len(state.audits.final_audits)


async def build_final_audit_request(
    state: LedgerState,
    final_rounds: FinalRounds,
    load_final_slot: Callable[[Header], Awaitable[FinalSlot | None]],
) -> RequestFinalAudits | None:
    """Continue the queued range with the newest round, if the pending audits leave capacity."""
    if not state.audits.final_ranges or (free_count := _count_free_capacity(state)) <= 0:
        return None
    newest = max(state.audits.final_ranges, key=lambda item: item.last_round)
    executor_index, last_round = newest.executor_index, newest.last_round
    targets: list[FinalAuditTarget] = []
    first_round = last_round
    for number in range(last_round, newest.first_round - 1, -1)[:MAX_ROUNDS_PER_BATCH]:
        loaded, first_round = await final_rounds.get_round(number), RoundNumber(number)
        for header, item in zip(loaded.headers, loaded.final_round.contributions, strict=True):
            if item.executor_index != executor_index or item.is_passed_by_referee:
                continue
            if not is_slot_settled(state, header.body.slot) and (
                final_slot := await load_final_slot(header.body)
            ):
                targets.append(
                    FinalAuditTarget(
                        header=header,
                        passer_indexes=final_slot.auditor_indexes,
                        stripe_weights=final_slot.stripe_weights,
                    )
                )
        if len(targets) >= free_count:
            break
    return RequestFinalAudits(
        FinalAuditBatch(
            executor_index=executor_index,
            first_round=first_round,
            last_round=last_round,
            targets=tuple(targets),
        )
    )
