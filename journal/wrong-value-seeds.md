# More seeds with wrong values

Earlier work admitted that no batch of 10,000 such seeds had been clean, and that the faulty node's replies were never judged.

The simulator now judges a faulty replica's replies once it has restarted, and keeps every upload in the history. Aggregators and
referees are still judged only after the final restart of all nodes.

Seeds 30,000,000 to 30,003,999 ran with `--check-history`: 2,000 of `wrong_cache`, 1,600 of `wrong_message` and 400 of
`wrong_command`. None failed. They ran in batches of 250 on the then latest commit, all after the fix of
[early reveals](confirmed-reveals.md). The shared machine had no time for 10,000, and at the earlier rate of one failure in 5,000,
4,000 clean seeds prove little.

Later batches, also with `--check-history`, each ran on the then latest commit:

| Seeds | Features | Failures |
|---|---|---|
| At least 8,750, from 31,000,000 and 32,000,000 on | The three above | 31004577, an error of the checker. 32001096, where a wrong round number stopped the referee |
| 20,500, from 33,000,000 on; the last 9,000 on 611d5ac or later | Half of them those three, the others any | 33006998, where a peer's short range crashed an aggregator. 33014900, an error of the simulator |

All four are fixed. In the last, the simulator looked for the leader by reading a corrupted term, so the guard's error reached the
simulator before the replica. It now skips such a replica, which exits at its own next read.
Two faults of the product in about 30,000 seeds suggest that more remain.

Settings, keys, the manifest and the counters of consensus have [their own checks](wrong-counters.md).
