# `restore` disowned final rounds that its sources held

**Found by** two independent tests, of other systems' field reports and of suspected bugs, by models that had not written the code.

**Symptom.** `restore` exited with 0 and signed a closing statement for an early round, so genuine checkpoints counted as forks.

| Trigger | Closed at |
|---|---|
| A store with only `ListObjects`, and more than one page of certificates | Round 1,000 of 1,020 |
| An `endpoint_url` that ends with the bucket's name, for which SeaweedFS lists nothing | Round 1 of 12 |
| A copy of the nodes without the referee's directory | Round 5 of 17 |

**Cause.** A source that could not be read looked like one that had nothing. botocore's paginator ends silently on a truncated page without a token, and
`mark_node_copies` returned False for any missing file. Nothing compared the newest certificate with the final round of the ledger that had just been read.

**Fix.**

- `S3Archive.list_keys` repeats a truncated listing with `ListObjects`, and raises if that is truncated too. The mirror uses the same function.
- `restore` no longer depends on a listing. The names of states follow from the round. If the listing lacks a ledger segment that was read, the certificates' names are derived from the ledger.
- It refuses if the archive's ledger has final rounds without a certificate, or if the bucket has no object of the run.
- Each source carries its `problems`, which refuse the command unless the owner passes `--skip-unreadable`.
- Nodes are read in every run directory among the arguments, also with an absolute `data_directory`, and without a referee.
- An archive that lacks early entries, as in the first minute after an upgrade, continues another source's ledger.

**Rejected.** A refusal whenever any ledger has a final round beyond the newest certificate. A backup of a run that trains often has one, because it saves the ledger last, so
the documented command would fail at random. The command names those rounds instead. Refusing a path in `endpoint_url` would break stores behind a proxy, and is unnecessary now.

**Cost.** One more listing, and without a usable one a second replay of the ledger. Nothing on the rounds' path.

**Tests.** `tests/owner/test_restore_history.py`, with the property over random histories and sources of different ages, `test_listing_of_a_store_without_continuation_tokens_is_complete`,
and the tests of nodes in `tests/owner/test_restore_sources.py`.
