# A fraud proof kept removed data

**Found by** an independent test of open leads, by a model that had not written the code.

**Symptom.** A host's first false operation was `step0/tokens`. After `data remove`, a new export still had the document, in a
ledger file.

**Cause.** A proof's witness holds the dataset chunks that its operation reads, and the verdict logs it. The hash chain and the
certificates cover those bytes, so nothing can erase them.

**Fix.** In a version 2 run, the referee logs no proof about an operation that reads the dataset, or whose input is the output of
one. The second kind holds the same text as tokens. In the test decoder's first step, that is 4 of 77 operations. The
re-execution, which runs beside every game, convicts instead.

**Rejected.** Logging the proof without its chunks, for verifiers to fill in from the dataset. It changes the witness format for
every reader, and does not help with the tokens.

**Cost.** A host that trains on a wrong shard is convicted of `false_header` after a confirmed re-execution, and has no short
proof. `replay` repeats that re-execution.

**What remains.** Proofs that release 0.2.0 logged are signed history. Activations in other proofs derive from the text, as
updates and weights do.

**Test.** `test_no_logged_proof_holds_the_text_or_its_tokens` in `tests/referee/test_exclusions.py`.
