# A slow reader kept a whole array of an aggregator

**Found by** a review of the [memory budget](memory-budget.md), and admitted as a known issue.

**Cause.** A range of the weights or the optimizer state was a view of the array. While one reply was unsent, the next step had to copy the array, 300 MB at full size, and each further round could add one.
The HTTP server already copied its segments, so the exposed readers were other nodes and the gateways.

**Fix.** A large stripe's handlers copy the range, for every transport. The HTTP server then copies nothing. **Cost:** one copy of each byte of a state that a node reads; not timed.

**Test.** `test_slow_readers_keep_an_aggregator_within_its_budget`. As an expected failure it kept whole objects, which no reader gets in one reply. It now keeps ranges, of both endpoints.

## Still open

Both cases were counted in the simulated cluster, for two stripes with a budget of eight arrays.

| Case | Peak | Attempt |
|---|---|---|
| A peer copies a state that a full disk cannot take, so the step copies it in memory | 9 | Dropping that state gave a peak of 6. But none of ten copies that spanned a step then ended, and all ten do now. A replacement beside short disks might never catch up, so it was not adopted |
| A lost delta or snapshot is recomputed | 9 | None in code. It needs an old state and a sum, three arrays, and there are two spare ones, so no lease helps. A step that streams the state from a file would fit, and remains to be built |

`test_full_disk_keeps_an_aggregator_within_its_budget` is the expected failure.
