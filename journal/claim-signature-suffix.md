# One false challenge made a run with two work levels unreplayable

**Found by** an independent test of the ledger's rules, by a model that had not written the code.

**Symptom.** A challenger of an upper slot signed its trace claims with a suffix that names the upper level twice. The referee logged a fraud proof, and `replay` and `watch` refused that entry for good.

**Cause.** The game never compared a claim's suffix. The check of the proof accepts the given training with or without the upper level, and the referee gave it a training that had that level already. For a lower slot it accepted a claim of the upper level in the same way.

**Fix.** A claim that does not name exactly the training of its slot ends the game, and the re-execution decides. Passes, challenges and headers already compared theirs.

Stored ledgers can hold such a proof, so every verifier accepts the doubled level. That needs no revision: the doubled level selects the same program, and no honest party signs it, so the proof is as sound as any other.

**Test.** `tests/dispute/test_claim_suffixes.py`, for both levels of the slot and four suffixes.
