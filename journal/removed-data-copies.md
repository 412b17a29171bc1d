# Removed data stayed in a cache and in a temporary file

**Found** by independent tests of the owner's orders, by models that had not written the code.

**The cache.** Dataset chunks were marked immutable for a year, so the documented nginx site served a removed document. The chunks of a
version 2 run are now `no-store`. A short lifetime was rejected, because the bytes would stay in the cache's files. The cost is that chunks always
reach an aggregator; a `dataset_url` mirror takes that load.

The documented site now caches only weights and deltas. Another such test found that its lock held back all ranges of a round's updates
until it had the whole object, so that `export` gave up when a slow archive supplied them. The `slice` module would fix that too, but not every build has it.

**The temporary file.** An aggregator that was killed while it erased left a copy of the text, with the documents that were removed later. Each
erasure now deletes such files first, and reports `dataset_not_erased` if it cannot.

**Tests.** `tests/aggregator/test_stale_views.py` and `test_node_files.py`.

**A cut-off aggregator** went on serving removed chunks, because it never saw the order. A later such test noted this by reading. In a version 2 run, an
aggregator now serves chunks only while it follows the ledger, so that ends 2 s after it loses contact. The cost is that no chunk is served while the replicas
are down, when no round runs either. The test is `test_a_member_that_could_miss_a_takedown_serves_no_chunk`.
