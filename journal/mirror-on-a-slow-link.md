# A slow link got no chunk from the dataset mirror

**Found** as a lead by an independent test of clients, by a model that had not written the code, and reproduced with a simulated link only.

**Cause.** Sixteen parallel reads of 8 KiB each had 5 s. Below about 0.2 Mbit/s they all time out together, at every attempt. That matters if the aggregators have deleted their shards.

**Fix.** Each timeout halves the number of parallel reads, and each record raises it to as many as its own duration shows to fit the timeout. A longer timeout would let a trickling mirror hold rounds.

**What failed.** At first every outage halved the number, and only a complete load added one. An independent test answered 503 for 8 s, and a distant host then missed all
of 15 rounds, because each round's end cancelled its load. `test_parallel_reads_return_after_an_outage` shows that.

**Cost.** After an outage without replies, the next load uses fewer connections, which can cost a round. If a record takes over 0.3 s, only complete loads, which each add one, restore all 16.

**Test.** `test_slow_link_to_the_only_source_gets_fewer_parallel_reads` in `tests/client/test_shard_mirror.py`.
