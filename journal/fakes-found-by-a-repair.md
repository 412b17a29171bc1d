# A referee's restart lost its proof of a final fake

**Found by** an independent test of the core, by a model that had not written the code.

**Symptom.** The archive lost a block with a missed fake. The only referee answered the repair with `invalid`, and was killed 0.3 s later.
After 75 s there was no advisory and no conviction, and `fetch --fully-verified` exited with 0.

**Cause.** This is the one job that the ledger does not list. The referee kept it in memory, and also dropped it after any transient error. The
aggregator restored the fake from its parity, and never asked again.

**Fix.** The referee writes the case to its disk before it answers. It drops it after the verdict, or if its inputs no longer exist or it is damaged.

Answering only after the verdict was rejected. A plug-in's referee first needs the weights of the latest final round, and after the loss of a group those
can depend on that very repair.

A later independent test found that `data remove` did not wait for such a case. [The ledger now holds it too](rechecks-of-suspected-fakes.md).

**Limit.** In version 1, if that referee's disk fails too before the verdict, the fake stays what it was before: [one that the audits missed](limits-of-audits.md).

**Test.** `test_fake_that_a_repair_has_found_convicts_despite_a_fault` in `tests/referee/test_repaired_updates.py`.
