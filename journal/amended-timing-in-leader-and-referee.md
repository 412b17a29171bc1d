# The leader and the referee ignored `amend timing`

**Found by** an independent test of the owner's orders, by a model that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| With the audit timeout amended from 3,600 s to 2 s, no round was final 60 s later | The leader's timers held due times from the old timeout | The order rebuilds them |
| With rounds amended from 3,600 s to 1 s, a 15 s pause of all nodes closed a 10 s challenge window | The ledger clock fixed its largest step, 1/50 of a round, for the whole term | It reads the current round length |

By reading, the same mistake was in the leader's measure of auditors' throughput, and in the referee's wait for a game, its
worker timeout, the interval of its reference check and its retry delays. All use the ledger's current timing now, and a
retry delay ends when the round length changes.

**Tests.** `tests/planning/test_amended_timing.py`.
