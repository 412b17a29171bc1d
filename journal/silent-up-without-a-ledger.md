# `up` waited silently for replicas without their ledger

**Found** while trying the fix of [a failed mount at an upgrade](failed-mount-at-an-upgrade.md) on real processes. `up` printed nothing
in 75 s, although each replica had reported `ledger_missing`.

**Cause.** It named the nodes that were not ready only after its timeout of 180 s.

**Fix.** While it waits, it prints each `ledger_*` problem of a node once.

**Test.** `test_up_names_the_file_that_begins_the_run` in `tests/integration/test_released_run.py`.
