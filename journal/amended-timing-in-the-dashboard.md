# The dashboard's warning of a delay ignored `amend timing`

**Found** as a lead by an independent test, by a model that had not written the code, and reproduced in a browser with an injected wait.
After rounds were made four times as long, one round's wait for audits counted as a delay.

**Cause.** The page took the round length from the manifest.

**Fix.** `/v1/status` has the `round_ms` in force, and the page uses it.

**Test.** `check_amended_timing` in `tests/integration/test_dashboard_incidents.py`. Its first version passed without the fix, because its wait was shorter than the test run's own rounds allow.
