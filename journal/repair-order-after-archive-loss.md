# Newly found losses starved the repairs that had begun

**Found** by an independent test of the servers, by a model that had not written the code. An archive lost 80 rounds. `export` stalled after about 35 and exited with 5. Nothing was lost.

**Cause.** The archive's scrubber began then, and reported four rounds per second. A round without an attempt preceded every failed one, even if all its updates had been re-executed meanwhile.

**Partial fix.** A round whose upload segment has gained an object since its latest attempt now comes before those.

**Still open.** `export` exited with 5 in two further runs, 65 and 71 s after the loss. Re-execution starts after three attempts, which all lost rounds take in turn, and a read gives its round no priority.
No attempt was made to add one. Repeating `export` resumes it.

**Tests.** `tests/aggregator/test_repair_order.py`.
