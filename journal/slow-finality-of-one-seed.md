# Why seed 52001615 exceeded the simulator's limit on progress

**Found by** the simulator, in one of 2,000 seeds.

**Symptom.** The last rounds became final up to 20 s apart, and the run passed the limit of 90 virtual seconds.

**Cause.** It is a version 1 run with rounds of 1 s, and a referee that takes 1.9 s per execution, two at a time. Five of its six auditors are convicted within 5 s, in four rollbacks. The remaining one may audit neither its own slots nor its own
passes, so the referee gets those, and each contribution that lost its pass. A drawn audit survives a rollback, so they come from five lineages. The referee logged 92 verdicts from second 12 on, never more than 1.2 s apart.
Nothing stalled: finality waited for work that only the referee could do. The first guess, repeats that wait on lapsed keys, was wrong.

**No fix.** Dropping the audits of abandoned work would let a cheater escape through a rollback, and the rules of version 1 cannot change. More referees or auditors shorten the wait.

The seed now ends within the limit, because other changes shifted its schedule. That shows no fix, and a seed with such a fleet can exceed the limit again.

**Test.** `tests/simulation/test_slow_referee.py` runs the seed with the unchanged limit.
