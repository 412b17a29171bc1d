# A slow reader kept a whole array of an aggregator

**Found by** a review of the [memory budget](memory-budget.md), and admitted as a known issue.

**Cause.** A range of the weights or the optimizer state was a view of the array. While one reply was unsent, the next step had to copy the array, 300 MB at full size, and each further round could add one.
The HTTP server already copied its segments, so the exposed readers were other nodes and the gateways.

**Fix.** A large stripe's handlers copy the range, for every transport. The HTTP server then copies nothing. **Cost:** one copy of each byte of a state that a node reads; not timed.

**Test.** `test_slow_readers_keep_an_aggregator_within_its_budget`. As an expected failure it kept whole objects, which no reader gets in one reply. It now keeps ranges, of both endpoints.

## Still open

| Case | Option, and why it was not built |
|---|---|
| A peer copies a state that a full disk cannot take, so the step copies it in memory | Dropping the state would restart that copy at every round, and a replacement beside short disks might never end |
| A lost delta or snapshot is recomputed | It needs an old state and a sum, three arrays, and two stripes have two spare ones. No lease helps. The member would have to give up its head, and all members need that repair at once |

`test_full_disk_keeps_an_aggregator_within_its_budget` is the expected failure. Neither option was tried in code.
