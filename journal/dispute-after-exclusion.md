# The referee and excluded data

**Found by** an independent test of open leads, by a model that had not written the code.

**Symptom.** After `data exclude`, an auditor that ignored the exclusion challenged a correct host and opened the excluded
chunk as its witness. The host answered truthfully, and was convicted of `false_operation`. The bundled client escaped only
because it leaves such a game.

**Cause.** A fraud proof is checked without the ledger, so it demands the chunk that the slot asks for, not its replacement.
The referee played the game anyway. Separately, it compared its exclusions with a replica's only if its own list was not
empty, so losing its only exclusion made it convict a correct host.

**Fix.** The referee asks no question about a slot that reads a replacement, by its own list or by a replica's, and the
re-execution decides. Playing the game and dropping its proof would not do: the host's signed true claims would still make
a proof that verifies offline. Before every conviction in a version 2 run, it compares its sources with a replica's.

**Cost.** One read behind a barrier per dispute and per confirmed re-execution.

**Tests.** `tests/referee/test_exclusions.py`.
