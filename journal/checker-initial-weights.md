# `loadtest` reported a false violation for a pretrained model

Found by an independent test of models, by a model that had not written the code.

**How it showed.** After any rollback, "round 1 differs from the single-process run", while `replay --reexecute` accepted the export.

**Cause.** The checker's single-process run always started from the program's random weights.

**Fix.** For a pretrained model or a parent, it starts from the export's initial weights and optimizer state, which are verified
against the manifest.

**Test.** `tests/integration/llama/test_loadtest.py`.
