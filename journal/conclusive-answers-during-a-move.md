# A move never ended after the loss of its source and its target

**Found by** an independent test of storage, by a model that had not written the code.

**Symptom.** A dead aggregator was drained, its target died as a member, and was drained too. The next target stayed in `copying` for good, although two of three members had every round.
With `copy_count = 2`, the drain of one dead aggregator never ended.

**Cause.** `PeerGroup.is_conclusive` tolerated `members - majority` silent nodes among the members and all leaving ones together. Dead sources accumulate in that list.

**Fix.** During a move it tests each group that may have formed a quorum: the members, with each leaving one at the move's position. The silent nodes must be no majority of any.
Outside a move the rule is unchanged. For an even size it asks for one answer more than an intersection needs, which protects a member that has lost its own disk.

**Cost.** None.

**Test.** `tests/aggregator/test_moves.py`: both moves, and a comparison with the enumerated quorums for groups of one to five.
