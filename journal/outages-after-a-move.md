# The history checker missed every outage of a run with a move

**Found by** a review of the changed checks, by a model that had not written the code.

**Symptom.** After one move of a stripe, ledger time could run through an outage of its group without a violation.

**Cause.** A fault's record has no log index, so the checker counted it only if it was an outage under every placement of the run.

**Fix.** The calls bound the states of a fault: from the highest index that a client saw before its start, to the first acceptance of an upload that began after its end.
[A later change](unchecked-exemptions.md) also judges the faults that span a move.

**Test.** `tests/harness/test_checker_outages.py`. Its three outages passed unnoticed before.
