# An aggregator's start read one file per pruned round

**Found by** an independent test of a run's age, by a model that had not written the code. [Batching the reads](quadratic-repair-ranking.md) had left their number.

**Cause.** With retention, a round without a local file is either archived or has lost its sum, and only its index tells which.

**Fix.** After its start, and whenever a directory of 1,000 rounds has become full, a member reads the indexes of the unmarked directories in the background. If all say archived, it writes the empty marker `all-archived`,
and a start reads none of them. The marker is deleted before a round of that directory returns to the disk. A marker per round was rejected, because it adds an inode to each.

**Cost.** A start still lists each directory, and reads the indexes of the latest ones. In a marked directory, a damaged index is found after the start, by the pruner or the scrubber, as it is without retention. The first start after an upgrade reads everything.

**Test.** `test_start_reads_no_index_of_an_archived_directory`. It replaces the expected failure, whose mocked disk could hold no marker, and still requires that a start finds a lost sum.
