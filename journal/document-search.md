# `--document` missed copies, and successors trained on excluded data

The missed copies were found by independent tests of models and of orders, by models that had not written the code. The documents admitted the fault of successors.

## The search

| How it showed | Cause | Fix |
|---|---|---|
| In a Llama run, a copy after a space stayed in the data, and the command reported success | The document was tokenized alone, but its first and last tokens depend on their neighbours | The shards are decoded, and the text is searched |
| After one removal, most of the next document stayed | Erased chunks were searched as zeros | The start or end of a document is matched against each edge of an erased range |
| The very file given to `init --text` was not found | `init` drops a byte-order mark and CR, and the search did not | Both use one function |

`Tokenizer.decode` returns no offsets, and replaces a character that a chunk cuts. A table from each token to its bytes has
neither problem. Spaces are left out on both sides, because tokenizers add a prefix space, and release 0.2.0 added one to each
passage. So a text that differs only in spaces is excluded too. At an erased edge, fewer than 8 matching bytes are taken
for chance, since an exclusion cannot be undone; such a remnant stays.

An independent test found that repeating an exclusion, as the upgrade asks, stopped at the first document that was wholly erased, and left
the other documents' copies. In a run with erased chunks, the command now names such a document and excludes the rest.

## Successors

`hand-over` refused only a dataset with the same root, and `init --from` checked nothing. Both now search the new dataset for
every excluded chunk. Deleting a document changes all its chunks, so the check then passes.

An erased chunk has only a digest, and hashing 4 KiB at each of 10^9 offsets is too slow. The 64 bytes on either side of the
erased range are still served, and give the offsets to hash. Erased shards have no digests, so there the test is whether both
sides still lie at the same distance.

An independent test then removed two adjacent documents of a Llama run, deleted only one from the sources, and `hand-over` took the other.
`data remove` now saves a fingerprint of each chunk in `owner/`: its digest, and the hashes of 32 overlapping blocks, one of which
is aligned in any copy. That finds each erased chunk by itself, and keeps no text. The neighbours remain as the test for
`init --from` and for earlier removals. The same test found that my note about an existing successor made the offline
`data exclude --output` ask the cluster; it now follows only a confirmed order, and cannot fail the command.

My first version searched the whole dataset once per excluded chunk, and did so again after the old run had ended. An
independent test pointed that out. An index of the patterns' blocks now selects the few to search for in each batch, and the
second search runs only for a new exclusion.

`data remove` used to refuse once retention had deleted a reader's updates. Retention now keeps the round's sum, from which replay
derives the checkpoint, so the command accepts that.

A successor inherits the fingerprints of all excluded chunks, so the check also covers a grandparent's. The model's files now start
a new chunk, because a document among the last tokens shared a chunk with them and could not be excluded.

A later independent test found two regressions of these changes. `data remove` failed if the owner had already erased the chunks from the
only mirror; it now saves the fingerprints that it can get, also from `DIR/shards`. And the padding changed the dataset's root, so
the parent's seed was no longer refused; for shards that check now compares the number of training tokens.

## What remains for successors

- A fraud proof that release 0.2.0 logged can hold chunks, and is signed history. `data remove` names the entries.
- [Documents among other text, and `init --from`](excluded-documents.md) have their own entry.
- A slot that read removed data cannot be challenged: a verdict needs the bytes that the removal erases.

**Tests.** `tests/owner/test_dataset_search.py`, `tests/owner/test_hand_over.py` and `tests/integration/llama/test_model_fidelity.py`.
