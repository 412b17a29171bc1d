# Exclusions that the parent's ledger does not list

**Found by** an independent test of the owner's commands, by a model that had not written the code. The last two rows came from reading the same code for the opposite mistake.

| Symptom | Cause | Fix |
|---|---|---|
| `submit` refused an exclusion of the whole text, and `init --from --parent-directory` then refused that text | `--output` saved the hashes of an order that no ledger can accept | `data exclude` refuses it first |
| For a file that was never submitted, `init` named no way to go on | The error did not tell such hashes from those of an applied order | It names the file to delete |
| After a restore of the nodes, `hand-over` accepted the data of a confirmed exclusion that the backup lacked. So did `init --from`, if the ledger listed any other exclusion | Saved hashes counted only if the ledger listed their chunks | `data exclude` and `submit` record each confirmed exclusion, which then always counts |
| `init --from --skip-exclusions` accepted such data although the checkpoint showed that the ledger had lost exclusions | The same | All saved hashes count then |

**The attempt that failed.** With the new record, I let `init` ignore an unconfirmed exclusion whenever the parent answers. The expected failure
`test_an_unapplied_exclusion_file_refuses_no_continuation` then passed. But I submitted the file from a directory with only `manifest.bin` and `urls.toml`, as the manual
allows, and restored the nodes: `init` created a run on the excluded data. The attempt is undone.

**No fix exists** that accepts the first case and refuses the second, because the run directory, the checkpoint and the ledger are the same in both. Only the owner knows which one it is.
A refusal costs one `rm`, and the other mistake publishes the data again, so `init` keeps refusing. Where the commands have always accepted an unsubmitted file, they now name it.
The same argument holds for `hand-over`, so `test_hand_over_refuses_a_lost_exclusion_that_was_submitted_elsewhere` is expected to fail too.

An independent test of this fix found that the record only selected saved hashes, and a short or unread `--bytes` range has none. Its chunks are now also fetched and searched for, like the ledger's. My first version still accepted a changed dataset, because the rule for shared text took the lost range for a copy outside the exclusions.

Another found that the record counted only if the parent answered: with its nodes stopped, `init --from` accepted a range without hashes that was excluded after the download. It now needs `--skip-exclusions` then.

**Decision.** Accepting with a note was the wrong default: it published excluded data again, which cannot be undone, to save the owner one command.
`hand-over` and `init --from` now count every exclusion that was signed in `owner/`, by its hashes and by its chunks, whatever the ledger lists.
`data discard FILE` is how the owner says that an order was never submitted. It refuses a record that the ledger or the directory has confirmed, which `rm` did not.
Both expected failures are ordinary tests now.

**Cost.** One small file per exclusion. Earlier releases wrote none, and repeating `data exclude` adds it.

**Tests.** `tests/owner/test_lost_exclusions.py`, on real nodes.
