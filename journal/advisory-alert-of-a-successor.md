# The alert missed a restored run's first advisory

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** The count of advisories went 1, 0, 1 across a restore at the same addresses, and `FakeInFinalRound` did not fire.

**Cause.** The rule compared the present maximum with that of the last week, over all targets, and no metric named the run.

**Fix.** Every node exports `roundledger_run_info`, and the rule compares within each run. A label on the counter itself would have broken scripts that read it by name. `increase` would fire
whenever a restarted replica applies its log again. CI now installs `promtool`, without which the rule's test had been skipped.

**Test.** `test_new_advisory_alerts_without_a_sample_from_an_hour_ago` in `tests/integration/test_operations_manual.py`.
