# An ancestor that had lost its last round passed for an outage

**Found by** an independent test of clients, by a model that had not written the code.

**Symptom.** A parent was restored from before the round that its successor continues. `fetch` and `export` exited with 0, and `verify --url` with 5, instead of 4.

**Cause.** The [check for a fork](forked-ancestors.md) needed that round's certificate, and every failure to get one counted as silence.

**Fix.** After such a failure, the reader asks for a cosigned ledger notice. A lower final round in it is a fork. An unsigned `not_found` proves nothing.

**Cost.** An ancestor that answers without a majority takes 2 s longer.

**Test.** `test_parent_without_the_continued_round_is_a_fork`.
