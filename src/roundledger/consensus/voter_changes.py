"""When a leader may add or remove a voter.

Changes are Raft's, one replica at a time. Old disks need one more rule, because they hold an old
set of voters, which could form a cold quorum again. Each replica therefore stores the number of
committed changes, its *floor*, apart from its log, and ignores requests from logs with fewer.
See journal/membership-changes.md.
"""

from collections.abc import Collection, Sequence

from roundledger.consensus.log import Log
from roundledger.consensus.membership import UNUSED_NONCE
from roundledger.consensus.messages import Incarnation, MembershipChange, MembershipKind

# A single replica keeps its log in another way, and has no peer to repair it from.
MIN_VOTER_COUNT = 2


def plan_voter_change(
    log: Log, target_indexes: Collection[int], own: Incarnation, peers: Sequence[Incarnation]
) -> MembershipChange | None:
    """Return a safe step toward `target_indexes`, which a quorum can also commit.

    The leader has committed an entry of its term. `peers` answer it and have caught up.
    """
    membership, incarnations = log.membership, [own, *peers]
    voter_indexes = set(membership.voter_indexes)
    if log.outline.changes[-1][0] > log.commit_index:
        return None
    # Such a majority meets every quorum of the previous voters, so none of those can form again.
    floor_indexes = {i.replica_index for i in incarnations if i.floor >= membership.change_count}
    if len(floor_indexes & voter_indexes) < membership.majority:
        return None
    nonces = {i.replica_index: i.nonce for i in peers if i.replica_index not in voter_indexes}
    # A leader that is to leave transfers its leadership first.
    for kind, indexes in (
        (MembershipKind.ADD, nonces.keys() & target_indexes),
        (MembershipKind.REMOVE, voter_indexes - {*target_indexes, own.replica_index}),
    ):
        for replica_index in sorted(indexes):
            change = MembershipChange(kind, replica_index, nonces.get(replica_index, UNUSED_NONCE))
            changed = log.build_membership(log.last_index, change)
            # The cold quorum must remain a majority.
            min_count = max(changed.majority, MIN_VOTER_COUNT)
            if len(changed.member_nonces) >= min_count and changed.is_quorum(incarnations):
                return change
    return None
