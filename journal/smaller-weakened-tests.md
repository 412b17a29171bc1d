# A review of six loosened tests, and of the skipped ones

**Found by** a review of the changed checks, by a model that had not written the code.

| Change | Finding |
|---|---|
| The package test's timeout rose from 600 to 1,800 s | Its steps are serial and need about 110 core-seconds: 8 for the wheel and the environment, 29 for `pip` and its bytecode, and 75 for the demo with a cold kernel cache. They took 112 s at a load average of 55. Nothing hung in that run; the earlier one must have had under a fifth of a core, or a slow index. The timeout only ends a hang. Kept |
| A watcher's test waited three rounds instead of two for a suspension | Two rounds ended exactly at the suspension's end, so the former test was wrong. It now requires a refusal half a round before that end, and an acceptance half a round after it |
| A benchmark's test no longer orders a commit before the next acceptance | An observer that lags records the first, and hosts the second. The same test requires no violation, and the checker orders those entries. Kept |
| In one start order, a failed handshake counts instead of `ledger_forked` | The other order keeps the former assertion, and both now require unchanged anchors. Kept |
| Triton's interpreter omits its overflow checks | Its `device_assert` returns at once without `debug`, so they never had an effect. Kept |
| A test of presumptions requires one round of correct work instead of two | That bound shows that the case occurs, and promises nothing. A slower referee keeps the former one. Kept |

| Skipped test | State |
|---|---|
| The windows of a Llama's two levels need PyTorch | It moved to the integration tests, which have it |
| The alert rules need `promtool` | `.ci/run` installs it |
| The key exchange, with OpenSSL 3.5 or later | The product sets no curve there, so there is nothing to test. It runs with OpenSSL 3.0 |
| The loss of three seeds | Only `make test-full` runs it, because it trains 300 rounds of 32 hosts |
| The documents' commands for root, deployment and `declare-lost` | The first two need machines that a test lacks. `tests/integration/test_lost_replica.py` runs the third |
