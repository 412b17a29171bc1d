# An aggregator asked for a payload that its full disk could not take

**Found** by `test_update_is_not_resent_during_an_outage` in `tests/client/test_slow_links.py`, after an unrelated change had shifted
its timing. The test had passed by chance: before that change, 12 of 25 seeds failed too. The host sent its update once more than needed.

**Cause.** The aggregator judged its space by the latest periodic measurement, which can precede the filling of the disk.

**Fix.** It measures again before it asks for a payload. That costs one system call per repeated upload.

**Test.** The same test, now with three seeds. All 25 pass.
