# Commands during and after a hand-over missed the other run

**Found by** an independent test of the operator's tools, by a model that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| The successor held a document that was excluded while `hand-over` waited, if its chunks were excluded already | That needs no order, and the second check read the hashes only after a new one | It always reads them |
| After the hand-over, the same command did not mention the successor | It returned before the notes | It prints them too |
| `revoke` in the parent, and `reinstate` in the successor of a key that the parent had revoked, succeeded without changing who trains | An order applies to one ledger, and only exclusions said so | These commands and `pardon` name the missing step |

Refusing those orders would be wrong: the parent still takes challenges from its keys, and reinstating a key that is not revoked has always succeeded.
`invite` has [its own entry](invites-of-an-ended-run.md).

**Tests.** `test_a_document_in_an_excluded_chunk_counts_during_the_hand_over` and `test_orders_about_participants_say_that_they_do_not_cross_a_hand_over` in `tests/owner/test_hand_over.py`.
