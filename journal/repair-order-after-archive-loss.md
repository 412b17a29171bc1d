# Newly found losses starved the repairs that had begun

**Found** by an independent test of the servers, by a model that had not written the code. An archive lost 80 rounds. `export` stalled after about 35 and exited with 5. Nothing was lost.

**Cause.** The archive's scrubber began then, and reported four rounds per second. A round without an attempt preceded every failed one, even if all its updates had been re-executed meanwhile.

**Partial fix.** A round whose upload segment has gained an object since its latest attempt now comes before those.

**Still open.** `export` exited with 5 in two further runs, 65 and 71 s after the loss. Re-execution starts after three attempts, which all lost rounds take in turn, and a read gives its round no priority.
Repeating `export` resumes it.

An attempt gave requested rounds their first three attempts at once. The simulated test passed, but in two runs of real processes on a busy machine, `export` then failed after 17 s, so it was undone.
A likely cause is that `export` asks for many rounds at once, and the peers' repairs use the same request.

**Tests.** `tests/aggregator/test_repair_order.py`.
