# A successor trained on an excluded document

**Found by** the [first fix](document-search.md), which left it as an expected failure.

| How it showed | Cause | Fix |
|---|---|---|
| A document among other text, as in a reordered corpus, passed `hand-over` | Only whole chunks were searched for | `data exclude` keeps a fingerprint of each document in `owner/`, and the bounds of each `--bytes` |
| `init --from` without `--parent-url` checked nothing | A checkpoint did not say where its run is | `fetch` records the URLs and the number of exclusions, and `init` asks there by default |
| `init --from` ignored a grandparent's exclusions | It asked only the parent | It asks each ancestor |

The fingerprint of a Llama run's document is of its decoded text, so other neighbours, which change its tokens, do not hide it.
Blocks shrink with a short document, down to one byte. The file is written before the order, whose outcome can be unknown, and counts
only once the ledger excludes its chunks.

The default query asks only for exclusions. The documented recovery continues from a checkpoint while a restored, forked parent may still
answer, and must not be refused for that.

| Rejected | Why |
|---|---|
| Refuse any piece of an excluded chunk | The neighbours of a deleted document are such pieces, so a correct dataset would be refused |
| Require `--parent-url` | It breaks the released command for runs that never excluded anything |
| The URLs in the weights file | Every byte of that file is verified, and these are not signed |

**No fix exists** for two cases. Whatever lets a stranger recognize a document among any other text also lets that stranger test guesses
of it, and so recover a short one, such as a phone number, from a ledger that can never be erased. So `init --from` needs the parent's `owner/` for
that, and otherwise says that it searched only for chunks. And an exclusion after the download cannot be known while no replica answers.

An independent test of the fix found that a document which release 0.2.0 had wholly erased could not be named again, so it got no fingerprint.
`data exclude` still fails for it, since a mistyped document looks the same, but now keeps its fingerprint first
(`test_a_document_that_an_earlier_release_erased_can_be_recorded`).

A second independent test found more faults:

| Symptom | Fix | Test |
|---|---|---|
| An excluded chunk held only a licence that other documents share, so no clean dataset was accepted | A match is accepted if the excluding run has the same bytes outside its exclusions. That costs a pass over its dataset, only after a match. An override would also have let true copies through | `test_text_that_other_documents_share_refuses_no_successor` |
| That still refused the tester's corpus: the last chunk, a footer and the next document's start, recurred after the previous footer | `data exclude` marks a document's first and last chunk, which then do not count. A stranger cannot know them, and gets an override | `test_a_shared_footer_before_a_neighbour_refuses_no_successor` |
| The rule for shared text also excused a `--bytes` range with a second copy, and had no override once the parent had stopped | A fingerprint says whether the owner named it. Those always refuse, and `--skip-exclusions` covers the others | `test_a_named_range_is_refused_although_the_parent_has_another_copy`, `test_shared_text_can_be_accepted_without_the_parents_servers` |
| `hand-over` ignored what an ancestor had excluded after its own hand-over | It asks them as `init --from` does, and a successor records a document that it does not have | `test_hand_over_asks_the_ancestors_for_exclusions` |
| With `--parent-directory`, a server with a replaced certificate could list the exclusions, which nobody signs | That query refuses the directory's revoked certificates | `test_continuation_refuses_the_certificates_that_its_parent_revoked` |
| `init --from` did not name an ancestor of which it had no certificate | It does | `test_continuation_names_an_ancestor_without_a_certificate` |

On real processes with a byte-level and a Metaspace tokenizer, the second after `data remove`, `hand-over` refused six arrangements of two excluded documents and
`init --from` two. Both accepted the clean corpus, which kept a shared licence. That needed no fix.

**Tests.** `test_a_document_is_recognized_among_other_text` and `test_continuation_asks_*` in `tests/owner/test_hand_over.py`,
`test_fingerprints_of_any_length_are_found_at_any_offset`, and `test_a_hand_over_finds_an_excluded_document_in_other_tokens`.

**Cost.** Two more requests per `fetch`, and a hidden file. `init --from` waits 2 s for each silent ancestor. Each block size in use costs one pass
over the new dataset, in blocks of that size.
