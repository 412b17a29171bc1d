# An aggregator served another round's file for good

**Found** by an independent test of the operator's tools, by a model that had not written the code. Two `.compacted` files were exchanged, as by a
wrong manual restore. The node served each round's bytes under the other's URL, as immutable, and its scrubber noticed nothing. Two exchanged
result files gave lasting 404s.

**Cause.** A record's checksum covers its offset but not its file, and the files of equally large rounds have one layout.

**Fix.** Every read checks the round, and reports a mismatch as damage, which repair heals.

| File | Names its round in |
|---|---|
| `.result` | Its index |
| `.uploads` | The header of each record, and a new last record with the hash of the index |
| `.compacted`, `.sum` | A new last record with the hash of the commit |

The headers alone were not enough. A later independent test copied a peer's `.uploads` file, which has the same round in another order, so the same sum.
It was served permuted, and replacements copied it. The hash of the index covers that order and the stripe.

A first record or a label in each would change the layout, so a crash between a repair's rename and its new index would lose the file. A check of the sum in the
scrubber would come days late in a long run, and hold 4 bytes per parameter in memory all the time.

**Cost.** One more small read per range. **Test.** `tests/aggregator/test_swapped_files.py`.
