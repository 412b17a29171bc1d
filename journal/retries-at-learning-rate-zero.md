# A repeated upload got `stale_base` although it kept its slot

**Found by** an independent test of the core, by a model that had not written the code.

**Symptom.** At a learning rate of 0, a rollback abandons several rounds that then reopen on the same base with their contributions. Meanwhile aggregators refused repeats of those uploads.

**Cause.** They answered `unavailable` only for the round just after the head.

**Fix.** They do so for every later round whose upload names the head's weights. Once those change, the retry gets `stale_base`.

**Test.** `test_retry_for_a_later_abandoned_round_on_unchanged_weights_is_not_refused` in `tests/aggregator/test_uploads.py`.
