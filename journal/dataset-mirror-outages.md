# One error of the dataset mirror failed a download, and a silent one starved a host

**Found** by an independent test of clients, by a model that had not written the code.

- With the aggregators' shards deleted, as documented, one 503 made `fetch` and `export` exit with 1. The
  client gave the mirror up at its first failure, and raised the aggregators' `not_found`.
- With rounds below 5 s, a host never contributed while the mirror was silent. Each round's end cancelled
  the read before its timeout, so the mirror was never marked as failed.

**Fix.** If the aggregators lack a chunk and the mirror's failure was an outage (no connection, a timeout,
408, 429 or 5xx), the download repeats with backoff for as long as it makes progress within the session's
retry timeout, and then raises `UnavailableError`. A 404 or wrong bytes stay `not_found`. A read that is
cancelled after more than 0.5 s also counts as a failure, so the next five minutes go to the aggregators.

**Tests.** `tests/client/test_shard_mirror.py`.
