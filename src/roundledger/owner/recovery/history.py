"""Combines the sources into the latest known state of a lost run."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from roundledger.ledger.certification import (
    list_key_replacements,
    list_voided_contributions,
    list_voiding_convictions,
    list_withdrawals,
)
from roundledger.ledger.order_effects import find_handover
from roundledger.ledger.participants import apply_order
from roundledger.ledger.related_runs.verdicts import list_verdicts
from roundledger.ledger.state import LedgerState, RejectedCommandError, create_state
from roundledger.ledger.takedowns import list_requested_rechecks
from roundledger.owner.directory import RunDirectory
from roundledger.owner.recovery.ledger_copies import LedgerCopy, select_ledger
from roundledger.owner.recovery.sources import Source
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.closing import ClosingReason, ClosingStatement
from roundledger.protocol.encoding import MAX_INTEGER
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.entries import Enroll
from roundledger.protocol.errors import ConfigurationError, ForkError
from roundledger.protocol.history import Advisory, Conviction, FinalRound
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import Order, Revoke, RevokeInvites, Withdraw
from roundledger.protocol.related_runs import KeyVerdict
from roundledger.protocol.signatures import Signed, verify_signature
from roundledger.server.aggregator.store.recovery_archive import RoundCheckpoint
from roundledger.verify.evidence.certificates import VerifiedCertificate
from roundledger.verify.replaying.ledger_scan import scan_ledger


@dataclass
class RecoveredHistory:
    # After the last surviving entry.
    state: LedgerState
    ledger: LedgerCopy
    # Those of all sources, the newest first, and the source of that one.
    certificates: Sequence[VerifiedCertificate]
    certificate_source_name: str
    # By the log index of their entries.
    enrollments: dict[int, Enrollment] = field(default_factory=dict)
    # See `ClosingStatement` for the next five.
    advisories: list[Advisory] = field(default_factory=list)
    withdrawals: list[Withdraw] = field(default_factory=list)
    convictions: list[Conviction] = field(default_factory=list)
    verdicts: list[KeyVerdict] = field(default_factory=list)
    fully_verified_round: int = 0
    # The orders after the ledger's end, and the revoked indexes that it has not assigned.
    lost_order_count: int = 0
    unknown_indexes: set[int] = field(default_factory=set)
    # Each names a source that could not be read in full, and the cause.
    problems: list[str] = field(default_factory=list)
    # The ledger or an `owner/` records a hand-over.
    is_handed_over: bool = False

    @property
    def certificate(self) -> VerifiedCertificate:
        return self.certificates[0]

    @property
    def has_gap(self) -> bool:
        """Whether the surviving ledger ends before the newest certificate."""
        return self.certificate.finalization.as_of not in self.ledger.links


class RoundDescription(NamedTuple):
    target: RoundCheckpoint
    # As in `ParentLink`.
    unaudited_count: int


def recover_history(run: Run, sources: Sequence[Source]) -> RecoveredHistory:
    """Raise `ForkError` if the sources contradict each other."""
    named = [(item, source.name) for source in sources for item in source.list_certificates()]
    named.sort(key=lambda item: _rank_finalization(item[0].finalization), reverse=True)
    finalizations = [item.finalization for item, _ in named]
    ledger = select_ledger(run, sources, {item.as_of for item in finalizations})
    problems = [text for source in sources for text in _list_problems(source, ledger)]
    if ledger is None:
        raise ConfigurationError(
            "".join(f"cannot read {text}. " for text in problems)
            + "no source has the run's ledger up to a final round: pass a backup or an export with "
            "--from, or start a copy of the nodes with `roundledger up` and repeat the command"
        )
    history = RecoveredHistory(
        create_state(run), ledger, [item for item, _ in named], named[0][1], problems=problems
    )
    _replay_ledger(history, finalizations)
    for item, name in named:
        _check_replica_keys(history.state, ledger, item.finalization, name)
    state = history.state
    for order in state.orders:  # Nobody has cosigned the entries after the last certificate.
        verify_signature(run.run_id, order, run.manifest.owner_key)
    _apply_lost_orders(history, [item for source in sources for item in source.orders])
    directories = (RunDirectory(item.owner_path.parent) for item in sources if item.owner_path)
    history.is_handed_over = bool(find_handover(state)) or any(
        item.handover_marker_path.exists() for item in directories
    )
    closings = [item for source in sources for item in source.list_closings()]
    statements: list[Finalization | ClosingStatement] = [*closings, *finalizations]
    advisories = chain(state.advisories, *(item.advisories for item in statements))
    withdrawals = chain(list_withdrawals(state), *(item.withdrawals for item in statements))
    history.advisories = sorted(dict.fromkeys(advisories), key=lambda item: item.log_index)
    history.withdrawals = list(dict.fromkeys(withdrawals))
    _merge_verdicts(history, closings)
    history.fully_verified_round = _find_fully_verified_round(history, closings)
    return history


def _list_problems(source: Source, ledger: LedgerCopy | None) -> Iterator[str]:
    yield from (f"{source.name}: {text}" for text in source.problems)
    if not (link := source.ledger_link) or (ledger and link in ledger.links):
        return
    # A copy of the nodes can have certified entries that the run itself discarded.
    if not (source.is_trusted and ledger and ledger.certified_index > link.log_index):
        yield (
            f"{source.name}: its ledger is damaged or forged, because the hash chain does not "
            f"lead to its certificate at log_index={link.log_index}"
        )


def _apply_lost_orders(history: RecoveredHistory, orders: Iterable[Signed[Order]]) -> None:
    """The ledger refuses those that it has, and those that rest on one of its lost entries."""
    state = history.state
    for order in sorted(set(orders), key=lambda item: item.body.sequence_number):
        action, unknown_indexes = order.body.action, set[int]()
        known_indexes = state.participants.keys() | state.registry.ancestor_keys
        if isinstance(action, Revoke):
            unknown_indexes.update(set(action.participant_indexes) - known_indexes)
        elif isinstance(action, RevokeInvites):
            unknown_indexes.update(set(action.selection.participant_indexes) - known_indexes)
            # One unknown index must not spare the order's other keys.
            action = RevokeInvites(replace(action.selection, min_assigned_index=MAX_INTEGER))
        with suppress(RejectedCommandError):
            apply_order(state, replace(order, body=replace(order.body, action=action)))
            history.lost_order_count += 1
            history.unknown_indexes |= unknown_indexes


def _merge_verdicts(history: RecoveredHistory, closings: Sequence[ClosingStatement]) -> None:
    """Of two versions of a verdict, the later one has a false pass, a pardon or no probation."""
    state = history.state
    listed = chain(*(item.convictions for item in closings))
    later = sorted((i for i in listed if i.log_index > state.log_index), key=lambda i: i.log_index)
    convictions = state.convictions | {item.participant_index: item for item in later}
    history.convictions = list(convictions.values())
    verdicts: dict[object, KeyVerdict] = {}
    for item in chain(list_verdicts(state), *(item.verdicts for item in closings)):
        verdicts[item.verdict_id] = max(
            verdicts.get(item.verdict_id, item),
            item,
            key=lambda i: (i.has_false_pass, i.is_pardoned, not i.is_on_probation),
        )
    history.verdicts = list(verdicts.values())


def find_disputed_round(state: LedgerState, last_round: int) -> int | None:
    """Return the first round up to `last_round` with an open challenge or recheck."""
    numbers = (
        *(item.header.slot.round_number for item in state.disputes if item.is_final),
        *(number for number, _ in list_requested_rechecks(state)),
    )
    return min((number for number in numbers if number <= last_round), default=None)


def select_round(history: RecoveredHistory) -> int:
    """Return the round that the successor continues unless the owner names one."""
    last_round = history.certificate.finalization.round_number
    if history.state.final_round > last_round and history.ledger.source.certifies_ledger:
        raise ConfigurationError(
            f"the ledger from {history.ledger.source.name} has {history.state.final_round} final "
            f"rounds, but no source has a certificate after round {last_round}. Pass a later "
            f"checkpoint with --from, or --round {last_round} to give up the later rounds"
        )
    if not (disputed_round := find_disputed_round(history.state, last_round)):
        if history.is_handed_over:
            raise ConfigurationError(
                "the new run would lack every round and order of this run's successor. Restore "
                f"that run from its own directory or backup, or pass --round {last_round} to give "
                "it up"
            )
        return last_round
    indexes = sorted(
        {
            index
            for item in history.state.disputes
            if item.is_final
            for index in (item.header.executor_index, *item.auditor_indexes)
        }
    )
    raise ConfigurationError(
        f"a challenge or a recheck of the final round {disputed_round} is open in the surviving "
        "ledger, so the new run may inherit a fake. Pass a newer source with --from, or an "
        f"earlier round with --round, or accept that with --round {last_round}"
        + (f" and consider `revoke` of the accused participants {indexes}" if indexes else "")
    )


def describe_round(history: RecoveredHistory, round_number: int) -> RoundDescription:
    """Raise unless a certificate names the round, or the ledger up to a certificate has it."""
    for certificate in history.certificates:
        if (finalization := certificate.finalization).round_number == round_number:
            target = RoundCheckpoint(finalization.round_number, finalization.checkpoint)
            return RoundDescription(target, certificate.unaudited_count)
    state, voided_count = history.state, 0
    if round_number < history.certificate.finalization.round_number:
        for final in _iterate_final_rounds(history):
            number, parent = final.commit.round_number, state.manifest.parent
            voided_count += len(list_voided_contributions(state, number, final.contributions))
            if number == round_number:
                count = final.lineage_contribution_count - final.lineage_reexecuted_count
                count += voided_count + (parent.unaudited_count if parent else 0)
                target = RoundCheckpoint(number, state.build_checkpoint(final.commit))
                return RoundDescription(target, count)
    raise ConfigurationError(
        f"no source has a certificate of round {round_number}, or the ledger from that round to a "
        "certificate; pass a checkpoint of that round or a later export with --from"
    )


def _iterate_final_rounds(history: RecoveredHistory) -> Iterator[FinalRound]:
    entries = scan_ledger(create_state(history.certificate.run), history.ledger.iterate_entries())
    return filter(None, (item.outcome.final_round for item in entries))


def _rank_finalization(finalization: Finalization) -> tuple[int, int]:
    return finalization.round_number, finalization.as_of.log_index


def _replay_ledger(history: RecoveredHistory, finalizations: Sequence[Finalization]) -> None:
    checkpoints: dict[int, Checkpoint] = {}

    def check_checkpoint(round_number: int, checkpoint: Checkpoint) -> None:
        if checkpoints.setdefault(round_number, checkpoint) != checkpoint:
            raise ForkError(
                f"the sources have two checkpoints of the final round {round_number}, so an "
                "earlier release has forked the run; pass only the sources of one history"
            )

    for finalization in finalizations:
        check_checkpoint(finalization.round_number, finalization.checkpoint)
    for item in scan_ledger(history.state, history.ledger.iterate_entries()):
        if isinstance(command := item.effective_command, Enroll):
            history.enrollments[item.state.log_index] = command.enrollment
        if (final := item.outcome.final_round) and final.commit.round_number in checkpoints:
            check_checkpoint(final.commit.round_number, item.state.build_checkpoint(final.commit))
        if final and final.lineage_contribution_count == final.lineage_reexecuted_count:
            history.fully_verified_round = final.commit.round_number


def _check_replica_keys(
    state: LedgerState, ledger: LedgerCopy, finalization: Finalization, source_name: str
) -> None:
    """Whoever holds the keys that the owner has replaced can sign any certificate without them."""
    count = len(list_key_replacements(state))
    is_in_ledger = finalization.as_of in ledger.links
    if len(finalization.key_replacements) < count and not (
        is_in_ledger and finalization.round_number <= state.final_round
    ):
        raise ForkError(
            f"{source_name} has a certificate of round {finalization.round_number} that is not in "
            "the ledger, and that replaced replica keys have signed; leave that source out"
        )


def _find_fully_verified_round(
    history: RecoveredHistory, closings: Sequence[ClosingStatement]
) -> int:
    state, finalization = history.state, history.certificate.finalization
    current = [item for item in closings if item.certificate.finalization == finalization]
    for closing in current:
        if closing.reason is ClosingReason.RETIRED:  # Its ledger was complete.
            return closing.fully_verified_round
    limits = [finalization.round_number, *(item.fully_verified_round for item in current)]
    if disputed_round := find_disputed_round(state, finalization.round_number):
        limits.append(disputed_round - 1)
    if history.has_gap:  # A lost conviction may have voided any pass that the ledger shows.
        return 0 if finalization.unaudited_count else min(limits)
    for final in _iterate_final_rounds(history) if list_voiding_convictions(state) else ():
        if list_voided_contributions(state, final.commit.round_number, final.contributions):
            limits.append(final.commit.round_number - 1)
            break
    return min(history.fully_verified_round, *limits)
