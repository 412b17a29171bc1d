# `submit` logged a removal with the readers of a lost history

**Found by** an independent test of the operator's tools, as a lead, by a model that had not written the code.

**Symptom.** After a restore and further rounds, a saved removal was accepted although it did not list the rounds that had read the data since. The ledger
then allows challenges that nobody can decide. `export` and `replay` still passed on real processes.

**Cause.** Replicas cannot compute the readers, and only `data remove` did.

**Fix.** `submit` computes them again, and refuses a file that lacks one. Without the run's plug-in it cannot, and says so.

**Cost.** `submit` of a removal reads every round, as `data remove` does.

**Test.** `tests/owner/test_outdated_removals.py`.
