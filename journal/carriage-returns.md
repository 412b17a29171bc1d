# A carriage return hid an excluded document

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** `data exclude` and `data remove` left a copy of the document whose lines ended with CR. And a text with CR CR LF kept CR LF in the dataset, so
`init --from` on the exported dataset changed it again, and no hash matched the excluded document.

**Cause.** Only CR LF was replaced, and only once.

**Fix.** Every line end becomes LF. That alone would have been worse: an earlier run's hashes cover its CR, so a successor from the unchanged files would have matched none.
The successor's check therefore also covers its files as they are, and as earlier releases converted them. In a dataset that holds a CR, `--document` also searches for the text with CR or CR LF.

**Cost.** Files with a CR take up to two more passes of that check, each with a copy of the text in memory. A bare CR no longer reaches a new run's dataset.
In an earlier run, a copy that mixes line ends is found only from a file that mixes them alike.

**Tests.** `tests/owner/test_line_ends.py`.

**A converted corpus.** An independent test of this fix converted the corpus to LF after an earlier release had hashed a document with CR, and the successor accepted it.
The hash does not tell which line ends had a CR.

| Case | Fix | Test |
|---|---|---|
| The old run still serves the chunks | `hand-over`, `init --from` and `data remove` find the document there by its hash, and hash it again with LF | `test_an_earlier_hash_is_converted_while_its_chunks_exist` |
| Today's `--bytes` on such a dataset had the same gap | It saves both hashes | `test_a_range_with_a_cr_is_recognized_without_the_servers` |
| Only the hash is left, and all line ends were CR, or all CR LF | The check also searches the text in those two forms | `test_an_earlier_hash_with_a_cr_matches_the_converted_text` |

The last costs two more passes for every text with saved hashes: for 42 MB, 1.2 to 1.4 s of CPU time instead of 0.3 to 0.6 s, and one more copy in memory.
Whole chunks are not converted: the rule for shared text would no longer recognize them, and would refuse clean datasets.

**Mixed line ends.** If only the hash of such a document is left, n lines have 3^n forms. This was first taken for a limit. But a fingerprint also has the hashes of 32 overlapping blocks, which cover
63 bytes and so only a few line ends. The check now tries every form of a block at each 16th offset, since CR LF can halve the distance between two blocks, and then every form of those 63 bytes.
A document with up to six line ends is then confirmed by its hash. A longer one refuses the successor on those 63 bytes alone, and `--skip-exclusions` accepts it.

Refusing every successor until each old hash is recorded again was rejected. The owner was told to delete the documents, so the waiver would be routine.

It applies only to hashes that are neither named nor of a whole chunk: documents of 0.3.0, and a dataset's last chunk. With one of those, the check took 0.7 s of CPU time more for 4.2 MB.
It can still miss a document whose chosen 63 bytes mix over six line ends, and it does not cover `data add`. The tests are `test_any_mix_of_line_ends_matches_at_any_offset` and the last case of
`test_an_earlier_hash_with_a_cr_matches_the_converted_text`.
