# Commands and files omitted an advisory that they knew

**Found by** independent tests of verification and orders, by models that had not written the code.

**Cause.** Only `verify` and `replay` turned an advisory into a line and an exit status. What `fetch` learned from
ancestors was printed and dropped, and the model card may hold only what the weights file proves.

**Fix.** `export` and `proof` print advisories and withdrawals, ask the ancestors, and exit with 3. A checkpoint's
metadata and an export's `ancestors.bin` keep the ancestors' certificates, which the run ids authenticate. An ancestor
that is silent later keeps its stored certificate, whose manifest leads to the next ancestor. The first version stopped at the
silent one, as an independent reading of the fix found. `replay --checkpoint` adds what the checkpoint knows. A non-final
checkpoint's card lists the advisories that `--allow-advisory` accepted.

`fetch --allow-advisory` still exits with 0. The user has accepted the advisory, and scripts rely on that status;
the sentence that said otherwise was wrong.

**Tests.** `tests/verify/test_reported_advisories.py`.

**Cost.** A checkpoint with ancestors has format version 2. `export` and `proof` spend up to 2 s on an ancestor that is gone.
