# A restored run draws from published beacon values

**Found by** reading, by a model that had not written the code. A scripted version 2 ledger reproduced it; it was not tried on real processes.

**Symptom.** If every node is restored from a backup, the run uses the chain's next value. The lost history may have revealed it, so whoever read that
ledger can predict samples, auditors and repeats for as many rounds as were lost. Version 1 uses the chain in the same way.

**Why it is open.** No fix was built. A restored disk equals that of a run that was merely stopped, so no node knows how far the chain is public.

| Option | Why not |
|---|---|
| Skip ahead after every stop of all nodes | No distance is enough for every backup, and the chain is finite |
| Mix in a fresh value of the leader's | Replay could no longer show that the leader did not choose the draws |
| Skip once a volunteer presents a later value | It needs a new command and a new revision of the rules, and volunteers do not read the ledger's entries |

Only the owner knows of the restore. `amend beacon` replaces the chain, and the restore procedure now says so.

**Test.** The expected failure in `tests/audits/test_revealed_secrets.py`.
