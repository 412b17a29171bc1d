# Wrong counts in certificates

**Found by** an independent test of open leads, by a model that had not written the code. One wrong count had first shown in one of 200
simulator seeds, and the history checker had been given a range to accept it.

| Symptom | Cause | Under [revision 1](ledger-revisions.md) |
|---|---|---|
| A model card said that keys "convicted later" made 16 unaudited contributions. All 16 followed the key's pardon | The count summed all unaudited work of every past offender | The state keeps each key's count up to its last pardon's round |
| `reexecuted_count` was 1 of 2 and became 0 when a host and its auditor equivocated, although the referee had re-executed the slot | The final record dropped the referee's pass. Its pass in a dispute about a final round was not recorded either | Both are kept |

The history checker again requires exact counts, for every round that became final under the revision.

**Tests.** `test_work_after_a_pardon_is_not_that_of_a_key_convicted_later` and `test_certificate_keeps_a_pass_of_the_referee`
in `tests/audits/test_revision.py`.
