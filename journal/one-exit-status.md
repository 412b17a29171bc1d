# Six commands had six rules for exit status 0

**Found by** an independent test of verification, by a model that had not written the code. `export` and `proof` were on the project's own list.

| How it showed | Cause |
|---|---|
| `watch --once` exited with 0 for withdrawn rounds, and after a hand-over for a proved fake of the old run | It read only the last run's own advisories |
| `watch --once` exited with 0 after SIGTERM, even with an advisory on the screen | Its signal handler always did |
| `export` and `proof` exited with 0 if no majority signed, or an ancestor was silent | Only `fetch` had been changed to [fail closed](fetch-fails-closed.md) |
| `replay --checkpoint` ignored a withdrawal in the checkpoint's closing statement | It read the bare certificate |
| `replay` of a clean round 1 exited with 3, and with `--reexecute` with 1, for a fake in round 2 | The export's ledger goes on beyond its round, and only withdrawals were compared with that round |
| `verify --closing` exited with 0 for a withdrawn checkpoint and another run's `closing.bin` | An unused statement went unnoticed |
| `verify DIRECTORY` reported an extended model card and `eval_results.json` as checked | It dropped the result of `verify_companion_files` |

**Fix.** Each command collects its failures and whether it knows of an advisory, and `select_exit_status` decides: a fork, then anything false, then an advisory, then a signal, then an unfinished check.
`export`, `proof` and `watch` got the options with which `fetch` already accepts a missing answer. `watch --once` asks the ancestors as the others do, and a watcher also looks for a withdrawal that a certificate hides.

**What sets no status.** `replay` cannot check draws whose secret was never revealed, a verdict on a lost delta, or that the replicas did not choose the beacon chain, and `--from-sums` is the user's choice.
A mode that fails on those would fail every run, because the first start renews the beacon. They are printed. Proving the chain needs randomness from outside the replicas, which is a new protocol.

**Cost.** Scripts that call `export`, `proof` or `watch --once` see 5 while an ancestor is down, and the first two also from a mirror.

**Tests.** `tests/verify/test_exit_statuses.py` has one table of all commands and situations, on real processes, directly and behind a proxy that repeats every reply without a nonce. The last four rows
also have tests in `tests/verify/test_closings.py` and `test_checkpoints.py`.
