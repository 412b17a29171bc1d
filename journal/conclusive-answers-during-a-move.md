# A move never ended after the loss of its source and its target

**Found by** an independent test of storage, by a model that had not written the code.

**Symptom.** A dead aggregator was drained, its target died as a member, and was drained too. The next target stayed in `copying` for good, although two of three members had every round.
With `copy_count = 2`, the drain of one dead aggregator never ended.

**Cause.** `PeerGroup.is_conclusive` tolerated `members - majority` silent nodes among the members and all leaving ones together. Dead sources accumulate in that list.

**Fix.** During a move it tests each group that may have formed a quorum: the members, with each leaving one at the move's position. The silent nodes must be no majority of any.
Outside a move the rule is unchanged. For an even size it asks for one answer more than an intersection needs, which protects a member that has lost its own disk.

**Cost.** None.

**Test.** `tests/aggregator/test_moves.py`: both moves, and a comparison with the enumerated quorums for groups of one to five.

## The margin of an even group

A review of this fix, by a model that had not written the code, noticed that a move dropped that extra answer. A member of a group of two with an empty disk then took its own lack of an update for conclusive while its peer was silent,
and could re-execute it or go without a backup. A member now keeps the margin among the present members, and former groups need only the intersection, because their leavers may be dead.
`test_member_of_an_even_group_does_not_count_its_own_disk_during_a_move` shows it. The cost is that such a member's repairs wait for its peer, as they do outside a move.
