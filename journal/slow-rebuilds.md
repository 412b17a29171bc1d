# `fetch --round` of a large model gave up during the rebuild

**Found** by reading, and reproduced on real processes. A run of 400 million parameters in one stripe had 40 rounds. After
`fetch --round 20`, `fetch --round 10` exited with "no progress for timeout_ms=15000". `hand-over --round` downloads the same way,
after it has ended the run.

**Cause.** An aggregator rebuilds old weights on a fifth of one thread, one stripe at a time, and was silent meanwhile. A reader
cannot tell that from a dead node, and gives up after 15 s.

**Fix.** After 5 s the aggregator answers `in_progress`, and the rebuild continues. That reply restarts the client's retry timeout.
Two bounds keep it from becoming a hang: the aggregator answers `unavailable` while any rebuild has run for ten minutes, and the
client stops counting a node's `in_progress` after two of its rebuilds have failed. The first draft lacked the second bound, and would
have waited forever for a rebuild that always fails after 5 s.

A longer timeout was the alternative. No value fits every model and queue, and it would delay the report of a dead cluster.

On the same run, rounds 20, 10 and 25 then took 29, 17 and 30 s.

**Cost.** A new error code. Earlier clients treat it as `unavailable`, and still give up.

**Tests.** `tests/client/test_slow_rebuilds.py`.
