# Many excluded ranges blocked the referee

**Found by** an independent test, as a lead, by a model that had not written the code.

**Symptom.** With about 4,000 excluded ranges and a 125 MB dataset, the referee was unreachable for 20 rounds.

**Cause.** `ChunkMap` scanned every range for each chunk, and the referee maps all held-out chunks on its event loop for each loss.

**Fix.** It bisects. Mapping 2,000 chunks under 4,000 ranges took 1.3 to 1.7 s, and takes 7 to 8 ms (three runs each, on a loaded
machine). The mapping itself is unchanged. That test's run was not repeated.

**Test.** `test_mapping_a_chunk_scans_no_ranges` in `tests/referee/test_exclusions.py`.
