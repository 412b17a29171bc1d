# One missing delta in the archive kept a lost group from rebuilding

**Found** by an independent test of the servers, by a model that had not written the code. A group lost every disk, and the archive had a round's
index and updates but not its delta. The run stopped for good, although no information was lost.

**Cause.** Three tasks waited for each other. The keeper stores a round's index only with its delta. The replay, which would derive the delta, reads
archived updates only through that index. And nothing was re-executed, because the archive had an index.

**Fix.** If the archive lacks the delta, the member adds the updates through the archive's own index, or reads the archived sum, and derives the
delta. If a block is lost too, the round is re-executed. The same applies when the member already has a later state, and while a member is absent.

**Test.** `test_a_lost_group_derives_deltas_that_the_archive_lacks` in `tests/aggregator/test_archive_losses.py`.

## The rest

A later independent test of storage found that such a group still stopped if the round held a missed fake, whose block was intact.

| Also lost | Cause | Fix |
|---|---|---|
| The index | Nothing read a block without it | The blocks' names follow from the commit, their metadata has their digests, and the sum verifies them. Blocks with another sum are ignored |
| The delta and another block | The whole round was re-executed | The sum is collected per update from every source, so only the lost updates are |

**Test.** `test_a_lost_group_uses_the_block_that_holds_a_fake`.
