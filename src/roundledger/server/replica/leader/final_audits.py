"""Names a convicted key's final contributions to the ledger, which has them audited again."""

from collections.abc import Awaitable, Callable, Sequence

from roundledger.ledger.audits.final_audits import MAX_PENDING_FINAL_AUDITS, is_slot_settled
from roundledger.ledger.certification import build_final_slot
from roundledger.ledger.state import LedgerState
from roundledger.protocol.contributions import Header
from roundledger.protocol.draws import Recheck
from roundledger.protocol.entries import FinalSlot
from roundledger.protocol.final_audits import FinalAuditBatch, FinalAuditTarget, RequestFinalAudits
from roundledger.protocol.history import FinalContribution
from roundledger.protocol.identifiers import RoundNumber
from roundledger.protocol.orders import RemoveData
from roundledger.server.replica.state.final_rounds import FinalRounds
from roundledger.server.replica.state.work_index import WorkIndex

# Each audit downloads the weights of an old round, so a large model has fewer at once.
MAX_PENDING_PARAMETER_COUNT = 2**31
AUDITS_PER_READY_AUDITOR = 2
MAX_ROUNDS_PER_BATCH = 32
# One attempt of a removal requests at most this many, which leaves capacity for other rechecks.
MAX_READER_RECHECKS = 32


def _count_free_capacity(state: LedgerState) -> int:
    max_count = min(
        MAX_PENDING_FINAL_AUDITS,
        MAX_PENDING_PARAMETER_COUNT // state.manifest.recipe.parameter_count,
        AUDITS_PER_READY_AUDITOR * max(1, len(state.audits.pool.ready)),
    )
    return max(1, max_count) - len(state.audits.final_audits)


async def _load_targets(
    state: LedgerState,
    final_rounds: FinalRounds,
    round_number: RoundNumber,
    contributions: Sequence[FinalContribution],
) -> list[FinalAuditTarget]:
    final_round, headers = await final_rounds.load_headers(round_number, contributions)
    base_commit = await final_rounds.load_base_commit(final_round)
    slots = (build_final_slot(state, base_commit, item) for item in contributions)
    return [
        FinalAuditTarget(
            header=header, passer_indexes=slot.auditor_indexes, stripe_weights=slot.stripe_weights
        )
        for header, slot in zip(headers, slots, strict=True)
        if not is_slot_settled(state, header.body.slot)
    ]


async def build_final_audit_request(
    state: LedgerState, final_rounds: FinalRounds, index: WorkIndex
) -> RequestFinalAudits | None:
    """Continue the queued range with the newest round, if the pending audits leave capacity."""
    if not state.audits.final_ranges or (free_count := _count_free_capacity(state)) <= 0:
        return None
    newest = max(state.audits.final_ranges, key=lambda item: item.last_round)
    executor_index, last_round = newest.executor_index, newest.last_round
    targets: list[FinalAuditTarget] = []
    first_round = last_round
    numbers = range(newest.first_round, last_round + 1)[-MAX_ROUNDS_PER_BATCH:]
    executed = await index.load_executed(executor_index, numbers)
    for first_round in map(RoundNumber, reversed(numbers)):
        if items := executed.get(first_round):
            targets += await _load_targets(state, final_rounds, first_round, items)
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


async def build_reader_rechecks(
    state: LedgerState,
    removal: RemoveData,
    final_rounds: FinalRounds,
    load_final_slot: Callable[[Header], Awaitable[FinalSlot | None]],
) -> list[Recheck]:
    """Return the first of the removal's readers whose final audits are queued or pending.

    Their turn may be days away, and nobody can execute them after the removal.
    """
    pending = [item.target.header for item in state.audits.final_audits.values()]
    rechecks: list[Recheck] = []
    for readers in removal.readers:
        number, host_indexes = readers.round_number, set(readers.host_indexes)
        headers = [item for item in pending if item.body.slot.round_number == number]
        ranges = (i for i in state.audits.final_ranges if i.first_round <= number <= i.last_round)
        if executor_indexes := {item.executor_index for item in ranges}:
            loaded = await final_rounds.get_round(RoundNumber(number))
            headers += (
                header
                for header, item in zip(
                    loaded.headers, loaded.final_round.contributions, strict=True
                )
                if item.executor_index in executor_indexes and not item.is_passed_by_referee
            )
        for header in headers:
            slot = header.body.slot
            is_due = slot.host_index in host_indexes and not is_slot_settled(state, slot)
            if is_due and (final_slot := await load_final_slot(header.body)):
                rechecks.append(Recheck(header, final_slot.stripe_weights))
        if len(rechecks) >= MAX_READER_RECHECKS:
            break
    return rechecks[:MAX_READER_RECHECKS]
