# A successor did not know which of its data was erased

**Found by** independent tests of backup and restore and of suspected bugs, by models that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| After `restore` or `hand-over`, `data exclude` did not find a document whose first 100 bytes had shared an excluded chunk | The search looked for fragments only beside removed chunks. `restore` wrote zeros, and added datasets had the chunks cut out | An excluded chunk of zeros counts as erased. Added datasets get zeros and an exclusion too, so their offsets stay |
| `init --from` accepted the excluded text if the parent was a restored run | It searched for the zeros | Zeros are an erased range without digests, which the data on both sides identifies |
| `hand-over` carried a document that an ancestor had excluded since | Only the first dataset was checked | The carried ones are checked against the ancestors |
| After `restore`, `data add` published a removed document again | Only datasets that the ledger lacked were checked for missing hashes | Any excluded range of an added dataset needs its bytes, its hashes or `--skip-exclusions` |

**Rejected.** Listing the original digests in the successor needs a new field in a signed order. A removal as a first order is impossible, because its digests must be those of the zeros.

**Cost.** A successor stores its added datasets at their full size. Without the parent's `owner/`, `init --from` recognizes inherited zeros only where the data has its former length and neighbours.
The datasets that 0.4.0 has cut stay cut.

**Tests.** `check_successor` in `tests/owner/test_added_data.py` asserted the cut dataset. It now asserts the zeros, the exclusion and the search for a neighbour. Also
`test_successor_refuses_lost_orders_and_keeps_the_exclusions_of_owner_directory`, `test_hand_over_refuses_added_data_that_an_ancestor_has_excluded_since` and
`test_removed_document_of_which_no_source_has_hashes_refuses_the_restore`.
