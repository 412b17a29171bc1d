# `up` sometimes said that a held replica was not ready

**Found by** a test of `restore` that failed now and then.

**Symptom.** On copies of the nodes, `up` warned "replica-0 is not ready" in 25 of 40 starts on two loaded cores, and then reported that it was. Every test that starts such a copy asserts an empty log.

**Cause.** While a node is still starting, `up` prints its problems whose code starts with `ledger_`. `ledger_restored` is one, but does not prevent readiness.

**Fix.** It prints only the disabling ones. `status` shows the hold.

**Test.** `tests/harness/test_start_warnings.py`.
