# An auditor uploaded an update

**Found by** the simulator, with seed 34010159 and `--feature wrong_cache`.

**Symptom.** An aggregator answered an honest volunteer's upload with `invalid`.

**Cause.** One replica held a wrong `is_host` for a key that was invited only to audit, and listed a slot for it. The volunteer
took the auditor's role from its invite, but the host's from its settings alone.

**Fix.** It takes both from the invite too.

**Test.** `tests/client/test_invite_roles.py`. The seed passes with this change alone.
