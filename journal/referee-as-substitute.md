# A recomputed round waits while no volunteer can substitute

**Found by** a review of the documents' admitted limits, by a model that had not written the code. **It is open.**

**Cause.** A header needs the signature of an enrolled key, and only the owner's invite enrolls one. A referee has no such key.

**Attempt.** A prototype ran a `Participant` inside the simulated referee, on its transport and its compute engine, once both hosts of a recomputed round were gone.

| The referee's enrollment | After 50 round lengths |
|---|---|
| An invite that it signed itself | Refused, and the round stayed open. Inclusion proofs, `replay` and the Node.js verifier make the same check against the owner's key |
| The owner's invite without a role | Enrolled, but never appointed: the leader and the ledger take substitutes from the active hosts and auditors |
| The owner's invite with the auditor's role | The round committed and became final. The key stayed an active auditor and earned credit, and its priorities replaced the referee's order of work on the engine |

**Why it was not kept.** No existing run's referee has such an invite, and the servers cannot sign one. For new runs, `init` would have to store one on each referee, and the referee would need a second engine and its memory.
That equals running `roundledger audit` with an invite on the referee's machine, which works today. A fix without an invite needs a second kind of executor in every proof and verifier.

**What waits.** Only a run without any online volunteer that accepts substitution, until one returns. Dropping the slot instead would lose honest work.

**Test.** `test_recomputed_round_commits_without_an_online_volunteer` in `tests/referee/test_known_issues.py` is a strict expected failure.
