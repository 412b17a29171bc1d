"""The rules that judge a ledger's identity. They read no disk, clock or network."""

from collections.abc import Collection, Sequence
from enum import Enum, StrEnum, auto

from roundledger.consensus.log import LogDivergedError, Provenance, StoredState
from roundledger.consensus.membership import UNUSED_NONCE, DeclaredLoss
from roundledger.consensus.messages import (
    Incarnation,
    LogPosition,
    MembershipChange,
    MembershipKind,
)
from roundledger.protocol.checksums import CheckedMessage
from roundledger.protocol.errors import ConfigurationError
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.replies import InvalidRequestError, UnavailableError
from roundledger.protocol.rpc import NodeRole
from roundledger.server.ledger_identity.markers import ANCHOR_FILE_NAME


class Standing(StrEnum):
    """The values are the codes of the problems that a replica reports."""

    GENUINE = "genuine"
    # A majority of the replicas started on copies, and the owner has not vouched for those.
    RESTORED = "ledger_restored"
    # The replicas have signed a certificate that the ledger lacks. Nothing ends this.
    CONTRADICTED = "ledger_lacks_certificate"
    # A majority of an aggregator group has applied entries that the ledger lacks.
    FORKED = "ledger_forked"


class Activity(Enum):
    # Answer reads, feed followers, and sign again what was final before.
    READ = auto()
    # Log the owner's order `ContinueInPlace`.
    CONTINUE = auto()
    # Log any other command, or assign work.
    ADVANCE = auto()
    # Sign that a state of the ledger is the current one.
    ATTEST = auto()


PERMITTED_ACTIVITIES = {
    Standing.GENUINE: frozenset(Activity),
    Standing.RESTORED: frozenset({Activity.READ, Activity.CONTINUE}),
    Standing.CONTRADICTED: frozenset({Activity.READ}),
    Standing.FORKED: frozenset[Activity](),
}


class Survivor(CheckedMessage, frozen=True):
    """A replica's process while the owner declares others lost."""

    incarnation: Incarnation
    last: LogPosition
    known_commit_index: int
    unsuspended_indexes: tuple[int, ...]
    # See the methods of `ForkGuard`.
    has_heard_followers: bool
    advanced_followers: tuple[str, ...]
    voter_indexes: tuple[int, ...]
    # Of the `ADD` and `REMOVE` entries in its log.
    change_count: int


def judge_holds(holds: Sequence[MembershipChange], continued_nonces: Collection[int]) -> Standing:
    """`continued_nonces` are those of the ledger's `ContinueInPlace` orders."""
    if any(hold.kind is MembershipKind.HOLD_CONTRADICTED for hold in holds):
        return Standing.CONTRADICTED
    if holds and holds[-1].nonce not in continued_nonces:
        return Standing.RESTORED
    return Standing.GENUINE


def explain_standing(standing: Standing, contradicting_names: Sequence[str]) -> str:
    return {
        Standing.RESTORED: (
            "a majority of the replicas started on copies of their data, which may be old, so the "
            "ledger serves only reads. After a loss, run `roundledger restore`. If the copies are "
            "of the stopped run's latest state, as after a move, run `roundledger continue`"
        ),
        Standing.CONTRADICTED: (
            "a volunteer holds a certificate that this ledger lacks, so it serves only reads. "
            "Start the nodes on their latest data directories, or run `roundledger restore`"
        ),
        Standing.FORKED: (
            f"its ledger lacks committed entries that {', '.join(contradicting_names)} have "
            "applied; start the replicas on their latest data directories"
        ),
    }[standing]


def intersects_every_majority(count: int, total_count: int) -> bool:
    return total_count - count < compute_majority(total_count)


def find_contradicting_majority(
    groups: Sequence[Sequence[str]], contradicting_names: Collection[str]
) -> list[str]:
    """No round can commit without such a majority. Fewer must not stop the genuine ledger."""
    for group in groups:
        names = [name for name in group if name in contradicting_names]
        if len(names) >= compute_majority(len(group)):
            return names
    return []


def is_accepted_by_groups(groups: Sequence[Sequence[str]], accepting_names: set[str]) -> bool:
    """Return whether no group can have a majority that has followed another ledger."""
    return all(
        intersects_every_majority(len(accepting_names.intersection(group)), len(group))
        for group in groups
    )


def check_declaration(loss: DeclaredLoss, processes: Sequence[Survivor | None]) -> None:
    """Raise unless the replicas that answer, listed by index, may go on without the lost ones."""
    survivors = {index: item for index, item in enumerate(processes) if item}
    nonces = tuple(item.incarnation.nonce if item else UNUSED_NONCE for item in processes)
    if nonces != loss.nonces or not survivors:
        raise InvalidRequestError("a replica has started or stopped meanwhile; repeat the command")
    # It wins the election, so its log is the one that remains. A learner never campaigns.
    _, best = max(
        survivors.items(), key=lambda pair: (pair[0] in pair[1].voter_indexes, pair[1].last)
    )
    unsuspended, majority = set(best.unsuspended_indexes), compute_majority(len(best.voter_indexes))
    unproven = {
        i for i, item in survivors.items() if item.incarnation.is_copy or item.incarnation.is_new
    }
    ahead = {
        index
        for index, item in survivors.items()
        if item.known_commit_index > best.last.log_index
        or item.incarnation.floor > best.change_count
    }
    refusals = (
        (loss.lost_indexes & survivors.keys(), "answers, so it is not lost"),
        (unsuspended - survivors.keys() - loss.lost_indexes, "is absent too; start or name it"),
        (ahead, "has applied a later entry than any replica holds"),
    )
    for indexes, cause in refusals:
        if indexes:
            raise InvalidRequestError(f"{NodeRole.REPLICA.format_name(min(indexes))} {cause}")
    if len((loss.lost_indexes | unproven).intersection(best.voter_indexes)) >= majority:
        raise InvalidRequestError(
            "with the replicas on empty or copied disks, a majority would have lost its data, and "
            "with it perhaps committed entries"
        )
    if len(unsuspended - loss.lost_indexes) < majority:
        raise InvalidRequestError("the unsuspended replicas that remain are no majority")
    if best.advanced_followers:
        raise InvalidRequestError(
            f"{best.advanced_followers[0]} has seen a later entry than any replica holds"
        )
    if not best.has_heard_followers:
        raise UnavailableError(
            "a majority of each aggregator group must first show the entries that it has seen"
        )


def check_start(stored: StoredState, provenance: Provenance, *, is_only_copy: bool) -> None:
    """Raise if a replica must not start on `stored`. With peers, it can repair a short log."""
    origin, known_origin = stored.outline.origin, provenance.known_origin
    if origin and known_origin not in (UNUSED_NONCE, origin):
        raise ConfigurationError(
            f"the data directory holds a log of origin {origin:014x}, but this replica has "
            f"held one of origin {known_origin:014x}: start it on that data directory, "
            "or delete origin.* in its node directory to use this one"
        )
    if is_only_copy and not stored.contains(provenance.anchor):
        raise build_missing_entry_error(provenance.anchor)


def check_applied_index(last_index: int, applied_index: int) -> None:
    """Raise if the whole ledger ends before an entry that an earlier process applied."""
    if last_index < applied_index:
        raise LogDivergedError(
            f"the log ends at index {last_index}, but index {applied_index} was "
            "applied before: restore the replicas' log directories"
        )


def build_missing_entry_error(anchor: LogPosition) -> LogDivergedError:
    return LogDivergedError(
        f"the log lacks the committed entry {anchor.log_index}: restore the log directory, or "
        f"delete {ANCHOR_FILE_NAME} to continue without it"
    )
