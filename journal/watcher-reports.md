# A watcher reported its fakes to a removed referee

**Found by** an independent test of verification, by a model that had not written the code.

**How it showed.** After `amend add-referee` and `amend remove-referee`, a running watcher found fakes and no referee received them. Nothing was logged, and nobody was convicted in 30 rounds.

**Cause.** The referees' names were read once. Failed reports were suppressed, and found fakes were only in memory, so a restart ended their reports too.

**Fix.** Each report first asks a replica for the present referees. Reading them from the ledger's state, as first proposed, does not work: that lists only replicas and aggregators.
A report that nobody takes is logged. Unsettled fakes are stored in `fakes.bin`, are reported after a restart, and keep `--once` at status 3.

**Tests.** `test_fake_is_reported_to_the_present_referees` and `test_found_fake_is_reported_after_a_restart_without_samples` in `tests/watch`.
