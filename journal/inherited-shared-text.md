# `hand-over` refused a licence for good, and `init --from` excused a named range

**Found by** an independent test of [an earlier fix](excluded-documents.md), as a lead from reading, by a model that had not written the code. Fixing it showed the other two rows.

| Symptom | Cause | Fix |
|---|---|---|
| A grandparent had excluded a chunk with only a licence. The parent's dataset lacked the licence, so no later one could have it | Inherited chunks were compared only with the parent's other data | The ancestor that excluded the chunk is asked first. If it has stopped or erased the chunk, `hand-over --skip-exclusions` goes on, as `init` does |
| `--skip-exclusions` accepted a `--bytes` range of two chunks or more | Such a range had only its chunks' fingerprints, which count as possibly shared | Every range of at least 64 bytes has its own |
| With an `owner/` older than an exclusion, `hand-over` silently searched only for chunks | The document's hash is nowhere else | It says so, and names the command that records the hash again. The limit is that of `init --from` without `owner/` |

Accepting any chunk that some ancestor still has was rejected: a grandparent usually has the very document that the parent excluded.

**Tests.** `test_shared_text_of_an_ancestor_refuses_no_later_successor`, `test_a_long_named_range_is_never_ignored` and
`test_hand_over_names_missing_document_hashes`.
