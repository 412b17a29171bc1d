# `audit --round` gave no verdict, or a wrong one

**Found by** a model that reviewed the command's first fix, and by reading it again.

**Symptom.** An auditor with faulty hardware challenged a correct update and lost the game. The referee confirmed the host, but `is_correct` was null.
It was true for a fake whose executor was already convicted, if the
challenge was false too.

**Cause.** The command inferred the verdict from the kinds of offence. A key has one conviction, and a fraud proof outranks the re-execution in it.

**Fix.** It reads the evidence of each conviction and advisory about the slot, and compares the referee's result with the header. Otherwise a fraud
proof against the executor decides, and last [the finding on the struck contribution](audit-of-a-convicted-host.md).

**Cost.** A few more reads per command.

**Tests.** `tests/referee/test_challenge_outcomes.py`, and `test_audit_reports_the_ledger_s_verdict` in `tests/cli/test_volunteer_results.py`.
