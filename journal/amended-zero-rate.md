# `amend schedule` accepted a rate of 0

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** After `peak_rate = 0` and `amend schedule`, volunteers kept computing rounds with a constant loss, without a warning.

**Cause.** Only the commands that create a run checked the schedule.

**Fix.** `amend schedule` makes the same check before it signs. It starts from the run's first round, so it works offline. A schedule that has already decayed
to 0 by the current round is accepted, like one that does so a round later.

**Test.** `test_amendment_that_cannot_change_a_weight_is_refused` in `tests/owner/test_schedules.py`.
