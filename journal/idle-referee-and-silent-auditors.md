# Silent auditors held finality for 40 round lengths beside an idle referee

**Found by** a review of the documents' admitted limits, by a model that had not written the code. Reproduced in the simulator.

**Cause.** The referee took an audit only once the ledger gave it up, or if at most 5% of a round's sample was pending. Those rules keep thousands of audits from a referee that has urgent work, but they also applied to one without any.

**Fix.** Three audit timeouts after the oldest round's window, the referee runs those of its audits that have timed out or have no auditor, below every other case. The ledger already accepts such a verdict, so no rule changes.
It lists two at a time: a longer queue would use the workers, which a dispute cannot suspend. Audits that only wait in a busy auditor's queue are not taken.

**What failed.** The first version also took the work of auditors that had paused. In a run of four hosts the referee then kept up, and the rounds never stopped at their bounds, as they should during a pause.
So it now needs an online auditor, and waits at least 30 s, by when a paused one is logged as offline. Version 1 does not log that difference, so its referee still waits 40 round lengths, as it does if every auditor is offline.

**Cost and limit.** The referee is busy while auditors are silent. It executes only a few contributions per round, so a large fleet without auditors still waits.

**Test.** `test_idle_referee_takes_the_overdue_audits_of_a_silent_auditor` in `tests/referee/test_slow_referee.py`.
