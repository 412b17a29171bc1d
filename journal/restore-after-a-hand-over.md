# A restore dropped the successor of its run without a word

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** A run was handed over, and its regular backup stayed that of the old run. After the loss of all servers, `restore` of that backup exited with 0. It dropped the successor's
19 final rounds, which the same archive held, and a revocation.

**Cause.** The choice of the round ignored the hand-over.

**Fix.** If the ledger or an `owner/` records a hand-over, `restore` says so, and needs `--round`, as it does to give up any other later rounds. It cannot continue the successor by itself,
because the order has only that run's URLs, and not its id or its manifest.

**Cost.** A run whose hand-over never produced a successor needs `--round` too.

**Test.** `test_run_that_was_handed_over_needs_the_round_option`.
