# A removal could make a loss in the archive permanent

**Found** by an independent test of storage, by a model that had not written the code.

| What happened | Cause | Fix |
|---|---|---|
| `data remove` succeeded although the archive had lost a block of a round that read the data. Only a re-execution on that data could have restored it | The command read one byte of each round | It reads one byte of every block from every member, which verifies the block and starts its repair |
| After a removal, the loss of one block with two such updates ended the run's replay | A parity restores one update | The ledger names these updates, so each member copies them to its disk |

Keeping the whole rounds on the disks was rejected: a removal of 1% of the data touches every round, and would bring the whole archive back.

**Cost.** `data remove` makes each member download the affected rounds once. Each disk keeps the affected updates, [while it has spare space](removal-on-a-short-disk.md).

**Tests.** `tests/owner/test_removal_reads.py`, and `test_lost_updates_that_read_removed_data_are_restored` in `tests/aggregator/test_parities.py`.
