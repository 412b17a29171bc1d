# `audit --round` denied a fake that the referee had proved

**Found** by an independent test of clients, by a model that had not written the code. Two auditors challenged two rounds of one
cheater. The second reported "the referee has not proved it false", while the round showed the finding `false`.

**Cause.** The command looked for the verdict only among convictions and advisories. A key is convicted once, for one slot.

**Fix.** Otherwise it reads the finding on the round's struck contribution. If a fraud proof ended the dispute before the referee
checked that contribution, it waits for the finding, at most until the round is final.

**Test.** `test_audit_reports_the_finding_on_a_host_that_was_convicted_for_another_slot` in `tests/cli/test_volunteer_results.py`.
