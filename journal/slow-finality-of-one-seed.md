# Why seed 52001615 exceeded the simulator's limit on progress

**Found by** the simulator, in one of 2,000 seeds.

**Symptom.** The last rounds became final up to 20 s apart, and the run passed the limit of 90 virtual seconds.

**Cause.** It is a version 1 run with rounds of 1 s, and a referee that takes 1.9 s per execution, two at a time. Five of its six auditors are convicted within 5 s, in four rollbacks. The remaining one may audit neither its own slots nor its own
passes, so the referee gets those, and each contribution that lost its pass. A drawn audit survives a rollback, so they come from five lineages. The referee logged 92 verdicts from second 12 on, never more than 1.2 s apart.
Nothing stalled: finality waited for work that only the referee could do. The first guess, repeats that wait on lapsed keys, was wrong.

**No fix.** Dropping the audits of abandoned work would let a cheater escape through a rollback, and the rules of version 1 cannot change. More referees or auditors shorten the wait.

The seed now ends within the limit, because other changes shifted its schedule. That shows no fix, and a seed with such a fleet can exceed the limit again.

**Test.** `tests/simulation/test_slow_referee.py` runs the seed with the unchanged limit.

## A second seed

At commit f1370236, seed 211 missed the same bound of 90 s, in a version 2 run. Five of its six auditors cheat and are convicted, which leaves the audits of 13 rounds in five epochs to a referee that needs 1.8 round lengths per execution.
It had 94 required audits, 67 of them of abandoned contributions, and logged 104 verdicts in 86 s. Eight of the 13 rounds were final at the bound.

**A wrong guess** was that executions were repeated or spent on presumed work. A trace showed one per case on both lanes; some slots had a larger work factor. The workers, however, were idle: they took only struck and disputed work.

**Fix.** They now also take the audits of a round whose window has ended. With the fix enabled only from second 10 on, so that the queue is the same, the seed ends after 24 s. That overstates the gain, because simulated workers take no time. On real
machines it is at most twofold and needs cores for the workers. It was not timed there, and a conviction's confirmation may now wait for one such audit. The limit stays for a referee that is slower still.

**Test.** `test_idle_workers_take_the_audits_that_hold_finality`.
