# An aggregator that reached only one serving replica could not start

**Found** by simulator seed 34011903. Of three replicas, one follower and the only aggregator could not call the leader, which kept its
quorum through the third replica. The aggregator had just restarted, and the run waited for as long as those connections failed.

**Cause.** A starting aggregator needs two replicas to agree on its last stored final round. A follower that cannot call its leader
directly serves nobody, so only one answered.

**Fix.** After 3 s with a broken connection, the leader asks each peer to count the replicas that it can call and that can call it back. It
hands over to a serving peer with a higher count than its own. That is the existing handover, an ordinary election, so no rule of voting
or committing changes.

| Rejected option | Objection |
|---|---|
| The aggregator trusts one replica | One wrong value could then make it replace a final round |
| The leader yields whenever a follower cannot call it | A follower that can call nobody would depose every leader in turn |
| The leader hands over to that follower's relay | Of five replicas, the relay may have more broken connections than the leader |

**Cost.** One handover. A successor that is slow, or lacks the beacon chain, gives the leadership up again, so a replica doubles the 3 s after each of its
handovers, up to 30 minutes. If every replica has as many broken connections as the leader, nothing moves, and an aggregator still needs two that serve.

**Tests.** `tests/replica/test_partial_partitions.py`, and `test_leader_with_a_broken_connection_hands_over_once` with the test after it in
`tests/consensus/test_failing_machines.py`. On real processes, every node was ready 9.8 s after the partition began (one run, on a busy machine).
