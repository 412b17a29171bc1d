# Five gaps in what a successor inherits

**Found by** an independent test of the fixes of `restore` and takedowns, by a model that had not written them.

| Symptom | Cause | Fix |
|---|---|---|
| `hand-over` and `init --from` accepted a removed last document | A range without digests was recognized only between two neighbours | The end of the dataset is the second neighbour |
| `hand-over` refused an added dataset for zeros that an ancestor had inherited and removed | With an equal root, every removed range counted as a copy | Only a chunk that is not zeros does |
| In a successor, `data exclude` succeeded although a document did not match | Any exclusion counted as erased data | Only zeros and removals do |
| A repeated `--bytes 2:...` hit another dataset in the successor, and the mix changed | A wholly excluded dataset was left out, which renumbered the others | Up to 1 MiB of excluded zeros keep its index and weight |
| `restore` signed a draft that a further source had outdated | The draft named the last order in `owner/`, although earlier ones were missing | It names the ledger's last order, and a value of any version since then counts as outdated |

**Tests.** `tests/owner/test_carried_exclusions.py`, and `test_a_successor_without_erased_chunks_refuses_a_document_that_does_not_match` in `tests/owner/test_added_data.py`.
