# `init` signed a Parquet file whose checksum showed damage

**Found by** an independent test of the clients, by a model that had not written the code.

**Symptom.** With one flipped bit in a Snappy page, `init` exited with 0 and wrote other shards.

**Cause and fix.** PyArrow verifies page checksums only on request, and Snappy has none of its own. `_read_parquet` now requests it. A file without checksums reads as before.

**Test.** `test_a_parquet_page_with_a_wrong_checksum_is_refused` in `tests/integration/llama/test_training_tokens.py`.
