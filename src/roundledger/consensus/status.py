"""What a replica reports about the cluster."""

from enum import StrEnum

from roundledger.protocol.encoding import Message, Unsigned
from roundledger.protocol.manifest import compute_majority
from roundledger.protocol.rpc import NodeRole


class ReplicaState(StrEnum):
    ACTIVE = "active"
    REJOINING = "rejoining"
    DISK_FAILING = "disk_failing"
    UNREACHABLE = "unreachable"
    SUSPENDED = "suspended"
    # It has no vote: it is yet to get one, or has lost it.
    LEARNER = "learner"


class ReplicaHealth(Message, frozen=True):
    state: ReplicaState
    # None if it is unknown, as it is for other replicas while there is no leader.
    durable_index: Unsigned | None
    # For how long leaders that had a quorum have missed it.
    absence_ms: Unsigned = 0


class LogStatus(Message, frozen=True):
    replica_index: Unsigned
    term: Unsigned
    leader_index: Unsigned | None
    commit_index: Unsigned
    last_index: Unsigned
    is_available: bool
    # The absent replicas that keep the cluster, as this replica sees it, from forming a quorum.
    waiting_for: tuple[Unsigned, ...]
    # Why this replica is not available, as a sentence for an operator.
    stall_reason: str | None
    # By replica index.
    replicas: tuple[ReplicaHealth, ...]


def _format_names(replica_indexes: list[int]) -> str:
    return ", ".join(map(NodeRole.REPLICA.format_name, replica_indexes))


def explain_commit_delay(replicas: tuple[ReplicaHealth, ...], commit_index: int) -> str:
    names = ", ".join(
        f"{NodeRole.REPLICA.format_name(index)} ({health.state})"
        for index, health in enumerate(replicas)
        if (health.durable_index or 0) <= commit_index and health.state is not ReplicaState.LEARNER
    )
    return f"entry {commit_index + 1} is not on the disks of a quorum; waiting for {names}"


def explain_conflict(replica_indexes: list[int]) -> str:
    return (
        f"the log of {_format_names(replica_indexes)} has another history than this replica's, so "
        "it ignores their messages; start every replica on its latest data directory. If the "
        "conflict remains, move aside the directories with the history that you abandon"
    )


def explain_lost_logs(replica_indexes: list[int]) -> str:
    return (
        f"{_format_names(replica_indexes)} started on an empty data directory and may have held "
        "the ledger before; mount or restore those directories. If the run has never started, or "
        "their data is gone for good, create the file origin-tracked and delete any origin.* in "
        "their node directories and restart them, which abandons what only they had"
    )


def explain_outdated_log(floor: int, change_count: int) -> str:
    return (
        f"its log has {change_count} of the {floor} changes of the voters that its node directory "
        "records, so it waits for a leader that has them all"
    )


def explain_stall(
    replicas: tuple[ReplicaHealth, ...], leader_index: int | None
) -> tuple[tuple[int, ...], str]:
    """Return `waiting_for` and `stall_reason` for a replica that is not available."""
    states = [health.state for health in replicas]
    active_count = states.count(ReplicaState.ACTIVE)
    voter_count = len(states) - states.count(ReplicaState.LEARNER)
    absent_indexes = tuple(
        replica_index
        for replica_index, state in enumerate(states)
        if state in (ReplicaState.UNREACHABLE, ReplicaState.DISK_FAILING)
    )
    if absent_indexes and active_count < compute_majority(voter_count):
        names = ", ".join(
            f"{NodeRole.REPLICA.format_name(index)} ({states[index]})" for index in absent_indexes
        )
        return absent_indexes, (
            f"{active_count} of {voter_count} replicas are active, which is no majority; "
            f"waiting for {names} to return or to be replaced on an empty disk, or for "
            "`roundledger declare-lost`"
        )
    if leader_index is None:
        return (), "the replicas are electing a leader"
    return (), f"catching up with the log of {NodeRole.REPLICA.format_name(leader_index)}"
