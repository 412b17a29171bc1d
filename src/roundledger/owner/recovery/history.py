"""Combines the sources into the latest known state of a lost run."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import chain

from roundledger.ledger.certification import (
    list_key_replacements,
    list_voided_contributions,
    list_voiding_convictions,
    list_withdrawals,
)
from roundledger.ledger.state import LedgerState, create_state
from roundledger.ledger.takedowns import list_requested_rechecks
from roundledger.owner.recovery.sources import Source
from roundledger.protocol.certificates import Finalization
from roundledger.protocol.checkpoints import Checkpoint
from roundledger.protocol.enrollment import Enrollment
from roundledger.protocol.entries import Enroll, extend_chain
from roundledger.protocol.errors import ConfigurationError, ForkError
from roundledger.protocol.history import Advisory, ChainLink
from roundledger.protocol.manifest import Run
from roundledger.protocol.orders import Withdraw
from roundledger.protocol.signatures import verify_signature
from roundledger.verify.evidence.certificates import VerifiedCertificate
from roundledger.verify.replaying.ledger_scan import scan_ledger


@dataclass(frozen=True)
class _LedgerCopy:
    source: Source
    # Those of the certificates' links that its hash chain contains.
    links: frozenset[ChainLink]
    # Restored replicas append empty entries, which the lost ledger did not have.
    command_count: int

    @property
    def rank(self) -> tuple[int, int]:
        return max((link.log_index for link in self.links), default=0), self.command_count


@dataclass
class RecoveredHistory:
    # After the last surviving entry.
    state: LedgerState
    ledger_source_name: str
    # The newest one, and its source.
    certificate: VerifiedCertificate
    certificate_source_name: str
    # Whether the surviving ledger ends before that certificate.
    has_gap: bool
    # By the log index of their entries.
    enrollments: dict[int, Enrollment] = field(default_factory=dict)
    advisories: list[Advisory] = field(default_factory=list)
    withdrawals: list[Withdraw] = field(default_factory=list)
    # See `ClosingStatement`.
    fully_verified_round: int = 0


def recover_history(run: Run, sources: Sequence[Source]) -> RecoveredHistory:
    """Raise `ForkError` if the sources contradict each other."""
    named = [(item, source.name) for source in sources for item in source.list_certificates()]
    finalizations = [item.finalization for item, _ in named]
    links = {item.as_of for item in finalizations}
    copies = [_inspect_ledger(run, source, links) for source in sources]
    if not (copies := [item for item in copies if item.links]):
        raise ConfigurationError(
            "no source has the run's ledger up to a final round: pass a backup or an export with "
            "--from, or start a copy of the nodes with `roundledger up` and repeat the command"
        )
    ledger = max(copies, key=lambda item: item.rank)
    certificate, source_name = max(named, key=lambda item: _rank_finalization(item[0].finalization))
    has_gap = certificate.finalization.as_of not in ledger.links
    history = RecoveredHistory(
        create_state(run), ledger.source.name, certificate, source_name, has_gap
    )
    _replay_ledger(history, ledger.source, finalizations)
    for item, name in named:
        _check_replica_keys(history.state, ledger, item.finalization, name)
    state = history.state
    for order in state.orders:  # Nobody has cosigned the entries after the last certificate.
        verify_signature(run.run_id, order, run.manifest.owner_key)
    advisories = chain(state.advisories, *(item.advisories for item in finalizations))
    withdrawals = chain(list_withdrawals(state), *(item.withdrawals for item in finalizations))
    history.advisories = list(dict.fromkeys(advisories))
    history.withdrawals = list(dict.fromkeys(withdrawals))
    history.fully_verified_round = _find_fully_verified_round(history, ledger.source)
    if disputed_round := find_disputed_round(state, certificate.finalization.round_number):
        history.fully_verified_round = min(history.fully_verified_round, disputed_round - 1)
    return history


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
    if not (disputed_round := find_disputed_round(history.state, last_round)):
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


def _rank_finalization(finalization: Finalization) -> tuple[int, int]:
    return finalization.round_number, finalization.as_of.log_index


def _inspect_ledger(run: Run, source: Source, links: set[ChainLink]) -> _LedgerCopy:
    digest, command_count, found = run.run_id, 0, set[ChainLink]()
    for log_index, entry in enumerate(source.iterate_entries(), 1):
        digest = extend_chain(digest, entry)
        command_count += bool(entry)
        if (link := ChainLink(log_index, digest)) in links:
            found.add(link)
    return _LedgerCopy(source, frozenset(found), command_count)


def _replay_ledger(
    history: RecoveredHistory, source: Source, finalizations: Sequence[Finalization]
) -> None:
    checkpoints: dict[int, Checkpoint] = {}

    def check_checkpoint(round_number: int, checkpoint: Checkpoint) -> None:
        if checkpoints.setdefault(round_number, checkpoint) != checkpoint:
            raise ForkError(
                f"the sources have two checkpoints of the final round {round_number}, so an "
                "earlier release has forked the run; pass only the sources of one history"
            )

    for finalization in finalizations:
        check_checkpoint(finalization.round_number, finalization.checkpoint)
    for item in scan_ledger(history.state, source.iterate_entries()):
        if isinstance(command := item.effective_command, Enroll):
            history.enrollments[item.state.log_index] = command.enrollment
        if (final := item.outcome.final_round) and final.commit.round_number in checkpoints:
            check_checkpoint(final.commit.round_number, item.state.build_checkpoint(final.commit))
        if final and final.lineage_contribution_count == final.lineage_reexecuted_count:
            history.fully_verified_round = final.commit.round_number


def _check_replica_keys(
    state: LedgerState, ledger: _LedgerCopy, finalization: Finalization, source_name: str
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


def _find_fully_verified_round(history: RecoveredHistory, source: Source) -> int:
    state, finalization = history.state, history.certificate.finalization
    if history.has_gap:  # A lost conviction may have voided any pass that the ledger shows.
        return 0 if finalization.unaudited_count else finalization.round_number
    last_round = min(history.fully_verified_round, finalization.round_number)
    if list_voiding_convictions(state):
        for item in scan_ledger(create_state(history.certificate.run), source.iterate_entries()):
            if (final := item.outcome.final_round) and list_voided_contributions(
                state, final.commit.round_number, final.contributions
            ):
                return min(last_round, final.commit.round_number - 1)
    return last_round
