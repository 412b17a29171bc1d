# Four reads ignore `min_log_index` and `epoch`

**Found by** an independent test of the HTTP API, by a model that had not written the code.

**Symptom.** `/v1/run`, `/v1/takedowns`, `/v1/applied-orders` and `/v1/used-numbers` answered at index 34 to `min_log_index=1000000` and to `epoch=9`.

**Cause.** Their request types lack both fields. The last three pass a read barrier, so only `/v1/run` can be stale, in its list of URLs.

**Fix.** All four take a `Read`. `Session` fills in `min_log_index` wherever it exists, and a volunteer detects a restore by a reply to
`/v1/used-numbers` from below its position. That probe has a session of its own, which starts at index 0. It also has a task of its own now,
because the check of the exclusions waits for the position.

**Test.** `tests/replica/test_read_parameters.py`.
