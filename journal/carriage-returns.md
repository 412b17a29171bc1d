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

**Open.** An independent test of this fix converted the corpus to LF after an earlier release had hashed a document with CR, and the successor accepted it, as before.
The hash does not tell which line ends had a CR, so no general fix exists. Searching for all CR or all CR LF would cover a part, and was not attempted.
Repeating `data exclude --document` records the new hash. `test_an_earlier_hash_with_a_cr_matches_the_converted_text` is expected to fail.
