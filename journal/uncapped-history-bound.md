# The history-bound scenario capped its cheater after a failure

**Found by** a review of the changed checks, by a model that had not written the code.

**Symptom.** The cheater of `scenarios/history-bound.toml` had returned on probation during the rollback, and faked again as a substitute. The scenario then got `max_fake_count = 16`, which hid that case.

**Fix.** The cap is gone. A returned key's first header now waits for the referee's [trial](probation.md), which should prevent a further rollback.

**Test.** The scenario at full size, once: 16 fakes signed, none final, one conviction, no violation, and 6 of 9,829 due slots lost. Its two small versions in
`tests/integration/test_load_scenarios.py` pass unchanged. In that full run the cheater signed no further fake, so the trial itself is shown only by `tests/audits/test_trials.py`.
