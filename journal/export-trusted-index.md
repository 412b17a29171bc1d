# `export` trusted its unsigned index

**Found by** an independent test of verification, by a model that had not written the code.

**Symptom.** After an edit of an export that also recomputed the digest in `index.bin`, `export` exited with 0 and `replay` failed.
People share exports, so the author of the index need not be its user.

**Cause.** A matching digest made `export` skip all checks of the stored rounds ([the index](export-index.md)).

**Fix.** `export` verifies every file against the certificate each time. The field stays, as zeros, because release 0.2.0 decodes it.
A digest under a key outside the export would keep the speed, but needs a secret per user, and would still vouch for a file that was
damaged between its check and its hashing.

Listing what else `replay` reads showed three more ways to the same result:

| Left in the export | Fix |
|---|---|
| Entries after the certificate's `as_of`, or a segment that overlaps the chain | Deleted, once a majority has signed that the certificate is current |
| The same, with a mirror that cannot sign | They can hold a true advisory, so they stay, and `export` fails as `replay` would |
| A damaged sum that no server has | Deleted, so that `replay` re-executes the round |

**Tests.** `test_export_repairs_a_file_whose_author_rewrote_the_index` and `test_stale_mirror_does_not_hide_a_stored_advisory` in
`tests/verify/test_export_safety.py`, and `test_damaged_sum_that_no_server_has_is_deleted`.

**Cost.** A repeated export of 400 rounds of 50 hosts (`benchmarks.repeated_export --rounds 400`) took 4.6, 4.4 and 3.7 s, against
0.69, 1.1 and 0.81 s, in alternating runs on a shared machine. The first export took 8.5 to 11.5 s in both versions.
