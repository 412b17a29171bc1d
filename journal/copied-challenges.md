# A lying challenger escaped if its partner copied its result

**Found by** reading; the documents admitted it for version 1 runs. By reading, an abandoned header of version 2 took the same path.

**Symptom.** A challenger exposed a fake with another false result, and won by a fraud proof. The second auditor signed the same result,
and neither was convicted.

**Cause.** Replicas logged an equal result as `confirm`, which ended the check without an execution. The result is public by then.

**Fix.** They log it as a new dispute, as they did with any other result. The referee re-executes the slot, and convicts whoever signed a
wrong one. Every release applies that entry alike, and the transition keeps `confirm` for stored ledgers. Letting no fraud proof decide alone
would also work, but would delay the executor's conviction and the rollback by that execution.

**Cost.** One re-execution for each fake that a fraud proof convicts, as version 2 already spends on struck contributions.

**Test.** `tests/referee/test_copied_challenges.py`.
