"""The rejoin rule: which replicas count toward a quorum.

A process cannot tell whether its disk is old, so it may have forgotten votes and entries. It
counts as an ordinary Raft member only after the others have committed its `REJOIN` or `ADD`.
"""

from collections.abc import Iterable
from typing import NamedTuple

from roundledger.consensus.messages import Incarnation, MembershipChange, MembershipKind
from roundledger.protocol.manifest import compute_majority

NO_QUORUM = float("-inf")
UNUSED_NONCE = 0


class DeclaredLoss(NamedTuple):
    """The owner's word that some replicas count as empty disks, which agree to everything.

    Only the named processes may rely on it. A later one may have lost data after those replicas
    returned, which the fault model allows.
    """

    lost_indexes: frozenset[int]
    # By replica index.
    nonces: tuple[int, ...]


class Membership:
    """The latest membership entry of each voter in some log."""

    def __init__(
        self,
        replica_count: int,
        changes: Iterable[MembershipChange],
        loss: DeclaredLoss | None = None,
    ) -> None:
        """`replica_count` is the number of the first voters."""
        self.loss = loss
        latest = {
            i: MembershipChange(MembershipKind.REJOIN, i, UNUSED_NONCE)
            for i in range(replica_count)
        }
        self.holds: tuple[MembershipChange, ...] = ()
        # Of the `ADD` and `REMOVE` entries.
        self.change_count = 0
        self._last_voter_change: MembershipChange | None = None
        for change in changes:
            if change.kind.changes_voters:
                self.change_count += 1
                self._last_voter_change = change
            if change.kind.is_hold:
                self.holds += (change,)
            elif change.kind is MembershipKind.REMOVE:
                del latest[change.replica_index]
            else:
                latest[change.replica_index] = change
        # By the index of each voter. Any other replica is a learner, and counts toward nothing.
        self.latest = latest
        self.voter_indexes = sorted(latest)
        self.majority = compute_majority(len(latest))
        self.member_nonces = {
            index: change.nonce for index, change in latest.items() if change.kind.admits_process
        }
        # `SUSPEND` alone removes no replica: it could commit through the quorum that it creates.
        self.cold_quorum = [
            index
            for index, change in latest.items()
            if change.kind is not MembershipKind.CONFIRM_SUSPEND
        ]

    def __hash__(self) -> int:
        members = *self.latest.items(), *self.cold_quorum, *self.member_nonces.items()
        counts = self.majority, self.change_count, self._last_voter_change
        return hash((*counts, self.holds, self.loss, *members, *self.voter_indexes))

    def is_member(self, incarnation: Incarnation) -> bool:
        return self.member_nonces.get(incarnation.replica_index) == incarnation.nonce

    def is_counted(self, incarnation: Incarnation) -> bool:
        """Return whether it counts toward a normal quorum.

        An `ADD` that makes the number of voters even raises the majority, so its process counts at
        once. The rest of such a quorum is half of the voters and a majority of the previous ones.
        It meets every other quorum, whatever that process has forgotten.
        """
        return self.is_member(incarnation) and (
            incarnation.is_active
            or (
                len(self.latest) % 2 == 0
                and self.latest[incarnation.replica_index] == self._last_voter_change
            )
        )

    def has_normal_quorum(self, incarnations: Iterable[Incarnation]) -> bool:
        return sum(map(self.is_counted, incarnations)) >= self.majority

    def is_log_lost(self, incarnations: list[Incarnation]) -> bool:
        """A committed entry is on a majority, so only fewer new disks leave a copy of each.

        If no replica can get its disk back, the operator has accepted that loss.
        """
        voters = [item for item in incarnations if item.replica_index in self.latest]
        new_count = sum(item.is_new for item in voters)
        return new_count >= self.majority and any(item.has_lost_log for item in voters)

    def is_restored(self, incarnations: list[Incarnation]) -> bool:
        """Return whether copies and new disks may have replaced every holder of an entry."""
        voters = [item for item in incarnations if item.replica_index in self.latest]
        unproven_count = sum(item.is_copy or item.is_new for item in voters)
        return unproven_count >= self.majority and any(item.is_copy for item in voters)

    def can_suspend(self, replica_index: int) -> bool:
        return replica_index in self.member_nonces and len(self.member_nonces) > self.majority

    def compute_quorum_value(self, reports: list[tuple[Incarnation, float]]) -> float:
        """Return the greatest value that a normal or a cold quorum has reached, or `NO_QUORUM`.

        `reports` holds at most one value per replica, such as a log index or a time.
        """
        values = {sender.replica_index: value for sender, value in reports}
        cold_value = min([values.get(index, NO_QUORUM) for index in self.cold_quorum])
        if self.loss:
            cold_value = max(cold_value, self._compute_survivors_value(self.loss, reports))
        if self.is_log_lost([sender for sender, _ in reports]):
            cold_value = NO_QUORUM
        active_values = sorted([value for sender, value in reports if self.is_counted(sender)])
        if len(active_values) < self.majority:
            return cold_value
        return max(cold_value, active_values[-self.majority])

    def is_quorum(self, voters: Iterable[Incarnation]) -> bool:
        return self.compute_quorum_value([(voter, 0) for voter in voters]) != NO_QUORUM

    def _compute_survivors_value(
        self, loss: DeclaredLoss, reports: list[tuple[Incarnation, float]]
    ) -> float:
        """A lost replica stores nothing, so the survivors alone must be a majority."""
        indexes = [index for index in self.cold_quorum if index not in loss.lost_indexes]
        values = {
            sender.replica_index: value
            for sender, value in reports
            if (sender.nonce,) == loss.nonces[sender.replica_index :][:1]
        }
        if len(indexes) < self.majority:
            return NO_QUORUM
        return min(values.get(index, NO_QUORUM) for index in indexes)
