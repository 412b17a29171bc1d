# The repair of an empty disk ranked all missing rounds for each batch

**Found by** an independent test of a run's age, by a model that had not written the code. It was a lead from reading, and was not run on processes.

**How it showed.** An aggregator with an empty disk repairs eight final rounds at a time, and ranked every missing round before each batch, on its
event loop. A run of 90 s rounds has 86,400 rounds on day 90.

**Cause.** The ranking is repeated so that a round that a reader or a replay needs comes next. Nearly all other rounds differ only in their distance
from the derived round.

**Fix.** A listing ranks the rounds that have a reason to come first (uploads on this disk, a reader, a failure, the next ones of a replay), and 128 on
each side of the derived round. That window is selected again when it is nearly used up, which costs one sort of integers per 112 or more rounds.
Larger batches would also have been linear, but would have made an urgent round wait for a whole batch.

**Cost.** With more than 128 missing rounds, one that the scrubber finds can wait until the window is used up.

**Test.** `tests/aggregator/test_age_costs.py` repairs 200 and 2,000 rounds, counts executed lines and checks the order. It fails without the fix.

## Two related costs from the same test

- With an archive and retention, a start read the index of each pruned round in a thread call of its own. It now reads a directory's 1,000 in one call
  (`test_start_reads_the_indexes_of_a_directory_in_one_call`). The start still grows with the run, by one small read per round. Reading them after the
  start was rejected: pruning and the eviction of backups would meanwhile take a round with a lost file for complete.
- `RemoveData.includes_slot` walked all rounds of readers, once for each pending final audit at each verdict, on every node. It now uses a dictionary by round
  (`test_lookup_of_a_reader_of_removed_data_does_not_scan_all_rounds`).
