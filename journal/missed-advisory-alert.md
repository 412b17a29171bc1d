# An advisory raised no alert

**Found** by an independent test of the core with a real Prometheus, by a model that had not written the code.

**Cause.** `FakeInFinalRound` compared the count with its value an hour earlier. Without a sample from then, the comparison was empty.

**Fix.** It compares with the maximum of the seven days before that hour, or else with 0. A new Prometheus therefore reports old advisories for its first hour.

**Test.** `tests/integration/test_operations_manual.py`, which skips it unless `promtool` is installed.
