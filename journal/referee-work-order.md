# The referee served less urgent work first

**Found by** following a lead of an independent test of upgrades, by a model that had not written the code: after the upgrade of a
live plug-in run, the referee logged nothing for 43 to 55 s between trials.

**Reproduction.** A run of release 0.2.0 with three hosts and 4 s rounds was upgraded after round 3. One host's result was random in rounds 5 to 8.
The plug-in recorded each execution. The machine had 32 cores and a load average above 110.

The guess was a wait for weights or exclusions after the upgrade. It was wrong: the first verdict came 4 s after the restart. The referee then ran 20 trials in 111 s,
with 160 new processes and never more than 2 s between two executions. A trial took about 6 s, and logs nothing until it ends.
Each struck slot changes the later rounds' bases, so their varying slots were tried again. Finality stood still for up to 45 s. No silence of the log as long as the reported one occurred.

Two places did not follow the documented priorities.

| Symptom | Cause | Fix |
|---|---|---|
| The second trial of round 5 waited for a whole trial of round 6 | Workers served confirmations in order of arrival, eight per trial | A free worker takes the most urgent confirmation |
| An equivocation's trial holds all finality, but waited for up to 64 rechecks at a time, which hold nothing. Found by reading | Suspicions and skipped audits were appended after the referee's audits, which include the rechecks | Rechecks come last |

The work is the same, so in one run each the
longest pause of finality did not shrink: 45 s before, 49 s after.

**Tests.** `test_confirmations_of_an_urgent_slot_overtake_those_that_wait_for_a_worker` in `tests/referee/test_priorities.py`, and
`test_trial_that_holds_finality_precedes_the_rechecks_of_final_contributions` in `test_suspicions.py`.
