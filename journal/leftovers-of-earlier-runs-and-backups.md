# What an old directory or an earlier run left behind

**Found by** an independent test of the operator's tools, by a model that had not written the code, as leads from reading. The tests reproduce each.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `amend keys` from a restored run directory made all nodes accept a peer key that had leaked and been replaced | It kept the other nodes' keys, and no record outside the directory has them | It replaces every peer key. The procedure already deploys all directories and restarts all nodes together | `test_a_rotation_from_an_old_directory_readmits_no_replaced_peer_key` |
| No volunteer could start in a run that was installed over a successor's node directories | Replicas proposed the other run's probations from `keys/invites.bin` before each enrollment | They ignore a file that was not signed for their run | `test_invites_of_another_run_are_ignored` |
| An exclusion in a successor said nothing of the parent, whose servers still publish the data | The note covered only successors | It names the parent too. It cannot act there: the parent's dataset has other chunks, and may have another owner | `test_an_exclusion_in_a_successor_names_the_parent` |
| `replay` exited with 3 and `export` with 0 if only later rounds were withdrawn | `replay` counted every withdrawal in the ledger | It still prints them, but counts only those that reach its rounds | `test_replay_ignores_the_withdrawal_of_later_rounds` |

**Cost.** After `amend keys`, a node whose directory was not deployed reaches no peer, and not just the rotated one.
