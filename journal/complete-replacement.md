# A replaced aggregator called itself complete too early

**Found** by independent tests of storage and of recovery, by models that had not written the code. Three members were
replaced by the documented rule while they held 8%, 8% and 0% of the non-final rounds, and finality stopped for good.
In two other runs a replaced group could not roll back while the archive was down. The metric was also 0 with 4 of
600 result files, until a restarted node had reached the ledger.

**Cause.** `incomplete_final_rounds` was the size of a set of final rounds, which is empty before recovery. A new member
copied only the head's state, which a rollback abandons.

**Fix.** `GroupMember.count_incomplete_rounds` counts every round of which the disk lacks something that the ledger names.
It is at least 1 while the member lacks the head's state, cannot replay a rollback from its own disk, or does not follow
the ledger. `FinalStateRepairer` obtains a final state: from memory, or a peer's snapshot, and then replays over the rounds
that are only in the archive.

The first design counted only what was logged before the member's start or latest damage. That misses a member that returns from
a partition, so everything counts, and the metric rises briefly in each round. Readiness and votes do not depend on it, or one
object that all members have lost would stop the run.

**Tests.** `tests/aggregator/test_replacement.py`. **Cost.** With an archive, a replacement may copy a second state.
