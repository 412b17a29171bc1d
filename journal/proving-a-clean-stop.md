# A token of a clean stop does not prove a replica's disk current

**Known issue.** If one of three replicas restarts before a failed one is suspended, the run waits for that one or for `declare-lost`. After a crash, [no fix exists](one-failing-machine.md#what-has-no-fix), and the expected failure is of that kind.
The idea left was that a replica stores a token elsewhere at a clean stop, and that its next start consumes it.

**Why it was not built.** Three replicas are the layout of three machines A, B and C, each with one aggregator. Let B stop cleanly, store its token on all three, and be snapshotted.

| Step | First history | Second history |
|---|---|---|
| 1 | C is cut off | C is cut off |
| 2 | | B starts, consumes the token on A and B, and commits an entry with A |
| 3 | A fails | A fails, and B's machine returns to its snapshot |
| 4 | B starts, and reaches C | B starts, and reaches C |

B and C see the same in both: a valid token on a majority. Trusting it loses the committed entry of the second history, with one old disk, which the fault model allows.
The only way out is that step 2 waits until C has dropped the token. Then every restart beside a dead machine waits, even after its suspension, which is worse than today.

A token is sound only on a majority of machines that hold no replica, and would make each start of a replica wait for them. A run with that many machines can have five replicas, which tolerate this case, and a crash too.

**Result.** By argument; nothing was run. The bug stays open, with its expected failure in `tests/consensus/test_failing_machines.py`.
