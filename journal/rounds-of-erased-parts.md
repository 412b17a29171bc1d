# `data rounds` omitted the readers of a document's erased part

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** After a neighbouring document was removed, the command listed five of the eight rounds that had read a document.

**Cause.** The search returned only the fragment beside the erased chunk, which is all that an exclusion needs.

**Fix.** For `data rounds`, the fragment's range extends into the erased chunks by its missing length. For tokens that length is unknown, so it takes eight bytes
per missing byte, and can list a round too many. A wholly erased copy cannot be found, and the command says so.

A second independent test found that a fragment between two erased ranges got its whole missing length on both sides
(`test_fragment_between_two_erased_ranges_implies_its_exact_range`).

**Test.** `test_reading_rounds_include_the_erased_part_of_a_document`.
