"""The credit that a proved fake of a final round costs, in its own run and in the successors.

No rule reads credit, so a loss needs no revision.
"""

from collections.abc import Iterable

from msgspec.structs import astuple, replace

from roundledger.ledger.state import LedgerState
from roundledger.protocol.inheritance import Credit, CreditLoss, convert_credit
from roundledger.protocol.manifest import Manifest
from roundledger.protocol.progress import compute_step_ratio


def withdraw_credit(state: LedgerState, loss: CreditLoss) -> None:
    facts, credit = state.participants[loss.participant_index].audits, loss.credit
    facts.credited_round_count -= credit.round_count
    facts.executed_step_count -= credit.executed_step_count
    facts.audited_step_count -= credit.audited_step_count
    state.registry.credit_losses.append(loss)


def list_reported_losses(state: LedgerState) -> tuple[CreditLoss, ...]:
    return tuple(state.registry.credit_losses) if state.rules.reports_credit_losses else ()


def select_inherited_losses(
    state: LedgerState, manifest: Manifest, last_round: int, losses: Iterable[CreditLoss]
) -> list[CreditLoss]:
    """Return an ancestor's `losses` that the inherited credit lacks, in this run's steps."""
    registry, ratio = state.registry, compute_step_ratio(manifest.recipe, state.manifest.recipe)
    deducted_slots = set(registry.deducted_slots)
    return [
        replace(item, credit=convert_credit(item.credit, ratio))
        for item in losses
        if item.slot.round_number <= last_round and item.slot not in deducted_slots
        if item.participant_index in registry.ancestor_keys
    ]


def deduct_inherited_losses(state: LedgerState, losses: list[CreditLoss]) -> None:
    keys = state.registry.ancestor_keys
    for loss in losses:
        key = keys[loss.participant_index]
        pairs = zip(astuple(key.credit), astuple(loss.credit), strict=True)
        # Both figures were rounded.
        credit = Credit(*(max(0, held - lost) for held, lost in pairs))
        keys[loss.participant_index] = replace(key, credit=credit)
    state.registry.deducted_slots += dict.fromkeys(item.slot for item in losses)
