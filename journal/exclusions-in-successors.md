# An exclusion did not reach an existing successor

This was a known issue, found by reading the code.

**Symptom.** After a hand-over, `data exclude` in the old run's directory exited with 0 and printed a note. The successor went on training on the document.

**Cause.** An order names one run, and chunk indexes of that run's dataset.

**Fix.** A successor has the same owner key, and the hand-over names its URLs. The command writes a temporary run directory for it, searches its datasets, issues an order there, and stores the
document's hashes on its aggregators, from which its own `owner/` downloads them. It then follows that run's hand-over.

| Case | Result | Reason |
|---|---|---|
| The successor is silent | Exit status 1, with the old run's order applied | One that is down looks like one that does not exist yet |
| It lacks a document | No error | The owner deletes documents from its files |
| `--bytes`, and it has another dataset | Exit status 1 | A search for those bytes would miss a range of which it has only a part |
| An order file | A note | `submit` has neither the key nor the documents |

A stranger's successor has no fix: whatever recognizes a short document lets anyone guess it.

**A lost record.** An independent test of this fix, by a model that had not written it, restored the successor from an earlier backup and its own directory. The new run trained on the document, because only the
temporary `owner/` had known of the exclusion. `hand-over` now saves the successor's path, and the command records the exclusion there too. If that directory has moved, or an earlier release created it, the command says to repeat it there.

**Cost.** One search per successor. An exclusion between `hand-over` and the start of the new nodes waits 15 s and exits with 1. Tests that need an exclusion in only one run now pass `--skip-related-runs`.

**Tests.** `tests/owner/test_successor_exclusions.py`.
