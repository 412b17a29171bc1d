# One large exclusion blocked every later removal

**Found by** an independent test of suspected bugs, by a model that had not written the code.

**Symptom.** The owner excluded an added text of 136 MiB, which is the documented way to stop training on it. Every later `data remove` exceeded the order's 1 MiB, so the aggregators kept a document that had been taken down.

**Cause.** A removal had to name all excluded chunks, with 34 bytes for each chunk of a text run. Added datasets are shards with their own proofs, and never needed those digests.

**Fix.** Under revision 3 a removal may omit the digests of added datasets, and may name only a part of the exclusions, as long as it includes every earlier removal. `data remove` leaves out the largest
exclusions until the order fits, erases the rest, and exits with 1. Retention keeps waiting for what is excluded and not removed, as it did before a removal.

**Open.** The list of readers is cumulative, so exclusions that about 350,000 contributions have read cannot be erased in their run. Neither can about 120 MiB of a first text, whose Merkle tree needs the digests.
A successor lacks that data. A higher limit was not tried: every host downloads the removed chunks, and anybody can send a body of that size. A compact list of readers needs a new record.

**Cost.** Without the parent's `owner/`, `init --from` recognizes removed added data of a text run by its length and neighbours, as it does for shards.
The load test's checker demanded that a removal equals the exclusions. It now demands a subset that includes the earlier removal.

**Tests.** `test_large_exclusion_does_not_block_the_removal_of_a_small_one` and `test_revision_3_takes_a_part_of_the_exclusions_without_added_digests`.
`test_exclusion_that_half_a_million_contributions_read_can_be_removed` is expected to fail.
