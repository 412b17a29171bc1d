# The documented steps after a majority had followed a backup did not work

**Found** by following them on real processes. The replicas, two of three aggregators and the referee ran on a backup for a few seconds. The
steps were to delete those aggregators' `ledger.anchor` and return the replicas to their latest directories. The run stayed stopped in 4 of 4 tries.

| Failure | Tries | Cause |
|---|---|---|
| The referee showed `ledger_forked` | 4 | The backup's ledger was accepted, so the referee's anchor on it was verified |
| The third aggregator showed it too | 2 | Its anchor was unverified, so it had returned to the earlier one and followed the backup |
| The two aggregators showed `ledger_contradiction`, and advised what had just been done | 3 | The backup's ledger had finalized rounds, in one try without any volunteer |

**Fix.** The steps now cover every follower that shows the problem, keep both histories' directories, and continue after
`ledger_contradiction`. Both problems name the missing step.

The nodes cannot do this themselves. Replicas and a majority of each group on one backup are exactly what an intended restore leaves,
so both histories may have confirmed orders and final rounds, and only the operator can choose.

**Test.** `tests/integration/test_fork_procedure.py` follows each branch on real processes, with other commits in each history, and
replays the result.

## The new steps left out the archive

An independent test of the servers, by a model that had not written the code, followed them in a run with an archive. One round later, every aggregator found the abandoned
history's round there, and advised the restore that had just been done. The steps and the message now say which objects to move. They do not say "all later rounds", because the continued
history may have archived one of those and deleted its local copies. The test is `tests/aggregator/test_archived_fork.py`.
