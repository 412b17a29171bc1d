# The pace alert missed a run that repeats slowed down

**Found by** an independent test of the operator's tools, by a model that had not written the code, with a real Prometheus and durations scaled to 1 s rounds.

**Symptom.** Five slow auditors held six hosts at 0.62 of the pace. `status` warned, and `AuditsLimitThePace` never fired.

**Cause.** The rule read only the backlog, which was 0 to 3 of 8 rounds because it counts no repeats. The history was 12 to 16 of 16. Both also dip whenever rounds wait, which restarted the rule's 15 minutes.

**Fix.** Replicas export `history_bound_rounds`. The rule fires if the backlog averages over 75% of its bound, or the history over 80%. It fired in a repetition of the run.

**Test.** `test_pace_alert_fires_near_either_bound`.
