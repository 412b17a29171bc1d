# A slow link got no chunk from the dataset mirror

**Found** as a lead by an independent test of clients, by a model that had not written the code, and reproduced with a simulated link only.

**Cause.** Sixteen parallel reads of 8 KiB each had 5 s. Below about 0.2 Mbit/s they all time out together, at every attempt. That matters if the aggregators have deleted their shards.

**Fix.** Each outage halves the number of parallel reads, and each success adds one. A longer timeout would let a trickling mirror hold rounds.

**Cost.** After a real outage, up to 15 loads use fewer connections.

**Test.** `test_slow_link_to_the_only_source_gets_fewer_parallel_reads` in `tests/client/test_shard_mirror.py`.
