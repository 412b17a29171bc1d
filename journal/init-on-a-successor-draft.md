# `init` signed a successor's draft as an unrelated run

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** After an interrupted `hand-over`, `up` advised `init`, which created a run with fresh weights on the ports at which the volunteers waited.

**Cause.** The draft is a valid run file.

**Fix.** `init` refuses a file with `parent_order_count` and no `[parent]` table, and names `hand-over`.

**Test.** `test_the_draft_of_a_hand_over_starts_no_unrelated_run` in `tests/owner/test_creation.py`.
