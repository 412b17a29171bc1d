# An aggregator that reaches only one serving replica cannot start (open)

**Found** by simulator seed 34011903. Of three replicas, one follower and the only aggregator could not call the leader, which kept its
quorum through the third replica. The aggregator had just restarted, and the run waited for as long as those connections failed.

**Cause.** A starting aggregator needs two replicas to agree on its last stored final round. A follower that cannot call its leader
directly serves nobody, so only one answered.

**Why it is open.** No attempt was made. It was found too late for an independent test of a change to leadership, and it loses nothing.

| Option | Objection |
|---|---|
| The aggregator trusts one replica | One wrong value could then make it replace a final round |
| The leader yields whenever a follower cannot call it | A follower that can call nobody would depose every leader in turn |
| The leader hands over to the replica that relays for that follower | This looks right, but the follower's reply must name its relay |

**Test.** One case of `tests/replica/test_partial_partitions.py` is expected to fail.
