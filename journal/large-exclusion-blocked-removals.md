# One large exclusion blocked every later removal

**Found by** an independent test of suspected bugs, by a model that had not written the code.

**Symptom.** The owner excluded an added text of 136 MiB, which is the documented way to stop training on it. Every later `data remove` exceeded the order's 1 MiB, so the aggregators kept a document that had been taken down.

**Cause.** A removal had to name all excluded chunks, with 34 bytes for each chunk of a text run. Added datasets are shards with their own proofs, and never needed those digests.

**First fix.** Under revision 3 a removal may omit the digests of added datasets, and may name only a part of the exclusions. `data remove` left out the largest exclusions until the order fitted. But each order
repeated all earlier readers and digests, so nothing could erase what about 350,000 contributions had read, or about 120 MiB of a first text.

**Second fix.** Under revision 3 a removal adds to the earlier ones, so a large one is split into orders of 1 MiB. Those with readers come first, because erased data must leave no reader open to a
challenge. A repeated command sends only what the ledger lacks. An aggregator merges the signed orders itself before it erases anything.

| Rejected option | Reason |
|---|---|
| A higher limit | Anybody can send a body of that size |
| A bitmap of each round's readers | It only moves the limit, to about 13,000 rounds of 600 hosts, and needs a new record |
| An empty list for all hosts of a round | It ends the challenges of contributions that did not read the data |

On real processes, 140 MiB of a first text took three orders and 50 s. The nodes then restarted, and the export replayed.

**Cost.** Without the parent's `owner/`, `init --from` recognizes removed added data of a text run by its length and neighbours, as it does for shards. Every host downloads the digests of a removed
first text, which are 0.8% of it. If the command is interrupted, some readers cannot be challenged although their data still exists.
The load test's checker demanded that a removal equals the exclusions. Under revision 3 it now demands a subset, and adds it to the earlier ones.

**Tests.** `test_exclusions_that_exceed_one_order_are_all_erased`, `test_exclusion_that_half_a_million_contributions_read_can_be_removed`, `test_revision_3_forgets_no_removed_chunk_or_reader` and
`test_revision_3_takes_a_part_of_the_exclusions_without_added_digests`.
