# The documented cache hid `in_progress` from readers

**Found** by an independent test of clients, by a model that had not written the code. Three of four concurrent `fetch --round` exited with 5 behind nginx, while old weights were [rebuilt](slow-rebuilds.md).

**Cause.** The cache lock forwards one request per URL, and held the others in silence for up to 120 s. A reader gives up after 15 s.

**Fix.** `proxy_cache_lock_timeout` is 5 s. All four then succeeded, in one run. The tester had tried a site without the lock, where one of four still failed; that was not explained.

**Cost.** If the cache takes longer than 5 s to fetch an object, the waiting clients download it from the aggregator. Operators must install the new site.

**Test.** `test_the_documented_nginx_site_lets_each_reader_see_a_rebuild` in `tests/integration/test_storage.py`.
