# A nearly full state directory kept its partial snapshot

**Found** as a lead by an independent test of clients, by a model that had not written the code.

**Cause.** The `.partial` file was deleted only after the whole stripe had been written beside it, which needs its space. A file whose first write had failed was never deleted.

**Fix.** It is deleted once the download is complete, whether or not a write has failed.

**Test.** `tests/client/test_full_state_directory.py`, with injected write errors.
