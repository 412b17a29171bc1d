"""The entries that log another run's report or a closing statement.

Each is rejected unless it changes something, so anybody may repeat one.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import astuple, replace

from roundledger.protocol.certificates import AncestorStatus
from roundledger.protocol.closing import ClosingStatement, build_closed_status
from roundledger.protocol.entries import RecordClosing, RecordReport
from roundledger.protocol.history import Advisory, Conviction, Offence
from roundledger.protocol.identifiers import ParticipantIndex
from roundledger.protocol.inheritance import Credit, CreditLoss
from roundledger.protocol.manifest import Manifest, compute_run_id
from roundledger.protocol.orders import Withdraw
from roundledger.protocol.progress import compute_step_ratio
from roundledger.protocol.related_runs import KeyVerdict, VerdictReport, build_status
from tests.oracle.frozen.audits.pardons import record_disproved_pass
from tests.oracle.frozen.audits.probation import grant_probation, has_inherited_probation
from tests.oracle.frozen.related_runs.ancestors import (
    count_own_ancestors,
    find_depth,
    list_ancestor_statuses,
    update_ancestors,
)
from tests.oracle.frozen.related_runs.state import Ancestor, ImportedVerdict
from tests.oracle.frozen.related_runs.verdicts import (
    find_verdict_index,
    list_key_verdicts,
    select_new_verdicts,
)
from tests.oracle.frozen.rollback import apply_convictions
from tests.oracle.frozen.state import LedgerState, RejectedCommandError


class NoEffectError(RejectedCommandError):
    """The ledger already holds all that the command states."""


@dataclass(frozen=True)
class _Effect:
    run_id: bytes
    ancestors: list[Ancestor]
    verdicts: list[KeyVerdict]
    is_from_ancestor: bool = False


def _add_records(
    ancestor: Ancestor, advisories: Sequence[Advisory] = (), withdrawals: Sequence[Withdraw] = ()
) -> Ancestor:
    """Add those that affect the continued round. They become part of the first status."""
    number, status = ancestor.link.round_number, ancestor.status
    advisories = (
        *(status.advisories if status else ()),
        *ancestor.early_advisories,
        *(i for i in advisories if i.slot.round_number <= number),
    )
    withdrawals = (
        *(status.withdrawals if status else ()),
        *ancestor.early_withdrawals,
        *(i for i in withdrawals if i.includes_round(number)),
    )
    advisories, withdrawals = tuple(dict.fromkeys(advisories)), tuple(dict.fromkeys(withdrawals))
    if status is None:
        return replace(ancestor, early_advisories=advisories, early_withdrawals=withdrawals)
    status = replace(status, advisories=advisories, withdrawals=withdrawals)
    return replace(ancestor, status=status, early_advisories=(), early_withdrawals=())


def _build_ancestor_effect(
    state: LedgerState,
    depth: int,
    manifest: Manifest,
    statuses: Sequence[AncestorStatus],
    as_of_index: int,
    verdicts: Sequence[KeyVerdict],
) -> _Effect:
    run_id = state.related.ancestors[depth].link.run_id
    ancestors = update_ancestors(state.related.ancestors, depth, statuses, as_of_index)
    ancestors = list(map(_add_records, ancestors))
    # A stranger's run could name any key of this one.
    if manifest.owner_key != state.manifest.owner_key or depth >= count_own_ancestors(state):
        verdicts = ()
    ids = (i.verdict_id for i in verdicts if i.has_false_pass and i.run_id != run_id)
    recounted_ids = tuple(dict.fromkeys((*ancestors[depth].recounted_ids, *ids)))
    ancestors[depth] = replace(ancestors[depth], recounted_ids=recounted_ids)
    return _Effect(run_id, ancestors, select_new_verdicts(state, verdicts), True)


def _judge_other_round(state: LedgerState, depth: int, report: VerdictReport) -> _Effect:
    """A volunteer's report from before a restore can add records, but changes no count."""
    notice = report.notice.body
    effect = _build_ancestor_effect(state, depth, report.manifest.body, (), 0, notice.verdicts)
    ancestors = effect.ancestors
    ancestors[depth] = _add_records(ancestors[depth], notice.advisories, notice.withdrawals)
    return effect


def _judge_report(state: LedgerState, report: VerdictReport) -> _Effect:
    manifest, notice = report.manifest.body, report.notice.body
    run_id, finalization = compute_run_id(manifest), notice.finalization
    if len(notice.key_replacements) < state.related.key_replacement_counts.get(run_id, 0):
        raise RejectedCommandError(f"run {run_id.hex()} has replaced a key that signed the report")
    if (depth := find_depth(state, run_id)) is None:
        ancestor_ids = (manifest.parent.run_id, *notice.earlier_run_ids) if manifest.parent else ()
        is_successor = state.run_id in ancestor_ids
        if not is_successor or manifest.owner_key != state.manifest.owner_key:
            raise RejectedCommandError(f"run {run_id.hex()} is no ancestor or successor")
        return _Effect(run_id, state.related.ancestors, select_new_verdicts(state, notice.verdicts))
    link = state.related.ancestors[depth].link
    if finalization is None or finalization.round_number != link.round_number:
        return _judge_other_round(state, depth, report)
    if finalization.checkpoint.compute_digest() != link.checkpoint_digest:
        raise RejectedCommandError(
            f"run {run_id.hex()} certifies another checkpoint of round {link.round_number} than "
            "the one that its successor continues"
        )
    status = replace(build_status(manifest, finalization), is_closed=notice.is_retired)
    statuses, as_of_index = (status, *finalization.ancestors), finalization.as_of.log_index
    return _build_ancestor_effect(state, depth, manifest, statuses, as_of_index, notice.verdicts)


def _add_other_withdrawals(effect: _Effect, withdrawals: Sequence[Withdraw]) -> None:
    for depth, item in enumerate(effect.ancestors):
        if item.link.run_id == effect.run_id:
            others = (i for i in withdrawals if not i.includes_round(item.link.round_number))
            merged = tuple(dict.fromkeys((*item.other_withdrawals, *others)))
            effect.ancestors[depth] = replace(item, other_withdrawals=merged)


def _judge_closing(state: LedgerState, closing: ClosingStatement) -> _Effect:
    manifest, finalization = closing.certificate.manifest.body, closing.certificate.finalization
    if (run_id := compute_run_id(manifest)) == state.run_id:
        if not state.is_retired:
            raise RejectedCommandError("the run is not retired, so it has no closing statement")
        return _Effect(run_id, state.related.ancestors, [])
    if (depth := find_depth(state, run_id)) is None:
        raise RejectedCommandError(
            f"run {run_id.hex()} is no known ancestor; submit the nearer ones' statements first"
        )
    link = state.related.ancestors[depth].link
    if not closing.admits_checkpoint(link.round_number, link.checkpoint_digest):
        raise RejectedCommandError(
            f"the closed run lacks the checkpoint of round {link.round_number} that its "
            "successor continues"
        )
    status = build_closed_status(closing, link.round_number)
    statuses, as_of_index = (status, *finalization.ancestors), finalization.as_of.log_index
    return _build_ancestor_effect(state, depth, manifest, statuses, as_of_index, closing.verdicts)


def _list_new_losses(
    state: LedgerState, command: RecordReport | RecordClosing, effect: _Effect
) -> list[CreditLoss]:
    depth = find_depth(state, effect.run_id)
    if depth is None or effect.run_id not in state.registry.ancestor_run_ids:
        return []
    if isinstance(command, RecordReport):
        manifest, losses = command.report.manifest, command.report.notice.body.credit_losses
    else:
        closing = command.closing.body
        manifest, losses = closing.certificate.manifest, closing.credit_losses
    last_round = state.related.ancestors[depth].link.round_number
    ratio = compute_step_ratio(manifest.body.recipe, state.manifest.recipe)
    new_losses = []
    for loss in losses:
        round_count, executed, audited = astuple(loss.credit)
        is_inherited = loss.participant_index in state.registry.ancestor_keys
        is_new = loss.slot not in state.registry.deducted_slots
        if is_inherited and is_new and loss.slot.round_number <= last_round:
            credit = Credit(round_count, round(ratio * executed), round(ratio * audited))
            new_losses.append(replace(loss, credit=credit))
    return new_losses


def _judge_command(state: LedgerState, command: RecordReport | RecordClosing) -> _Effect:
    if not state.rules.logs_ancestors:
        raise RejectedCommandError("only a ledger of revision 2 logs reports and closings")
    related = state.related
    if isinstance(command, RecordReport):
        effect = _judge_report(state, command.report)
        if effect.is_from_ancestor and state.rules.logs_other_withdrawals:
            _add_other_withdrawals(effect, command.report.notice.body.withdrawals)
        replacement_count = len(command.report.notice.body.key_replacements)
        is_new = replacement_count > related.key_replacement_counts.get(effect.run_id, 0)
        removed_names = command.report.notice.body.removed_names
        is_new |= not removed_names.issubset(related.removed_names.get(effect.run_id, ()))
    else:
        effect = _judge_closing(state, command.closing.body)
        is_new = effect.run_id not in related.closings
    if state.is_retired:
        effect.verdicts.clear()
    is_new |= bool(_list_new_losses(state, command, effect))
    if not (is_new or effect.verdicts or effect.ancestors != related.ancestors):
        raise NoEffectError(f"the ledger already holds this of run {effect.run_id.hex()}")
    return effect


def check_related_command(state: LedgerState, command: RecordReport | RecordClosing) -> None:
    _judge_command(state, command)


def apply_related_command(state: LedgerState, command: RecordReport | RecordClosing) -> None:
    effect, related = _judge_command(state, command), state.related
    for loss in _list_new_losses(state, command, effect):
        key = state.registry.ancestor_keys[loss.participant_index]
        counts = map(int.__sub__, astuple(key.credit), astuple(loss.credit))
        credit = Credit(*(max(0, count) for count in counts))
        state.registry.ancestor_keys[loss.participant_index] = replace(key, credit=credit)
        if loss.slot not in state.registry.deducted_slots:
            state.registry.deducted_slots.append(loss.slot)
    statuses, related.ancestors = list_ancestor_statuses(state), effect.ancestors
    if isinstance(command, RecordReport):
        replacements = command.report.notice.body.key_replacements
        if additions := command.report.notice.body.additions:
            related.additions[effect.run_id] = additions
        if names := command.report.notice.body.removed_names:
            names.update(related.removed_names.get(effect.run_id, ()))
            related.removed_names[effect.run_id] = tuple(sorted(names))
    else:
        replacements = command.closing.body.certificate.finalization.key_replacements
        related.closings[effect.run_id] = command.closing
    counts = related.key_replacement_counts
    counts[effect.run_id] = max(len(replacements), counts.get(effect.run_id, 0))
    for verdict in effect.verdicts:
        # No pardon restores a voided pass, so a successor's pardon does not hold in its ancestors.
        has_ended = effect.is_from_ancestor and verdict.is_pardoned
        is_probation = effect.is_from_ancestor and verdict.is_on_probation
        is_probation &= has_ended or not verdict.has_false_pass
        is_pending = is_probation or not has_ended
        imported = ImportedVerdict(verdict, state.log_index, is_pending, is_probation)
        related.verdicts.setdefault(verdict.conviction.participant_index, []).append(imported)
    convict_enrolled_keys(state, [find_verdict_index(state, item) for item in effect.verdicts])
    if statuses != list_ancestor_statuses(state):
        state.certificate_link = state.link


def convict_enrolled_keys(state: LedgerState, indexes: Sequence[ParticipantIndex]) -> None:
    """Apply the pending verdicts on `indexes`. Call also after an enrollment."""
    verdicts: list[tuple[ParticipantIndex, KeyVerdict]] = []
    probations: list[tuple[ParticipantIndex, KeyVerdict]] = []
    for index in filter(state.participants.__contains__, indexes):
        for item in list_key_verdicts(state, index):
            if item.is_pending and not state.is_retired:
                if not item.is_probation:
                    verdicts.append((index, item.verdict))
                elif index not in state.audits.probations:
                    probations.append((index, item.verdict))
                elif not (item.verdict.is_pardoned or has_inherited_probation(state, index)):
                    verdicts.append((index, item.verdict))  # Its second fault.
            item.is_pending = False
    convictions = {
        index: Conviction(index, state.log_index, Offence.RELATED_RUN, item.conviction.slot, None)
        for index, item in (*probations, *verdicts)
        if index not in state.convictions
    }
    if convictions:
        apply_convictions(state, list(convictions.values()))
    banned_indexes = {index for index, _ in verdicts}
    for index in convictions:
        if index not in banned_indexes:
            grant_probation(state, index)
    for index, verdict in verdicts:
        if verdict.has_false_pass:
            record_disproved_pass(state, index, verdict.conviction.slot)
