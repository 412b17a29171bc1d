# With retention, a restored round kept its updates until a restart

**Found** as a lead by an independent test of storage, by a model that had not written the code, which reported leftover `.uploads` files. One cause was reproduced on simulated nodes.

**Cause.** The pruner learned of repairs by sampling the incomplete rounds at the start of each pass. It missed a round that was damaged and restored during one pass.

**Fix.** Repair adds the round to the pruner's candidates itself, under the round's lock.

Two runs of 50 rounds on real processes, with and without an archive and with random kills and empty disks, then left no such file.

**Test.** `test_a_round_that_is_restored_during_another_pruning_is_pruned_again` in `tests/aggregator/test_pruned_sums.py`.
