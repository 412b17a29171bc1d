# A late pass of a fake convicted nobody

**Found by** an independent test of the servers, by a model that had not written the code, once in a load run.

**Symptom.** A duplicate auditor's pass of a fake was logged just after the counted pass. The verdict convicted only the counted auditor.

**Cause.** The counted pass withdraws the duplicate's assignment, and `record_passes` skipped a pass without one. A challenge, a
conviction and a revocation withdraw assignments too. A replica that had already seen the withdrawal did not even log the pass.

**Fix.** Each non-final round keeps its withdrawn assignments. Under [revision 1](ledger-revisions.md), replicas log one pass for each, after
the same checks of its step digests and exclusions, and its signer is liable like that of a voided pass.

| Option | Why not |
|---|---|
| Hold every logged pass liable, and leave the replicas alone | Whether a pass convicts would depend on which replica it reached |
| Log every pass of a held header | Any key could add an entry per contribution |
| Add the signer to `uncounted_indexes` | That lowers the priority of the first audit, so a convicted key could delay the audit of a partner's fake |

A pardoned key's pass for a round that its pardon covers stays ignored, because anybody could send an old one.

An audit ends for good with the referee's verdict or its round's finality. Replicas then take no pass for it, as from any key that was never drawn. Version 1 has no duplicates and no
revision. There, an earlier assignee's pass is taken only until another pass or a challenge ends the audit.

**Cost.** One more logged pass for each late answer, and a few bytes of state per withdrawn assignment. Revision 1 was not yet released, so no stored ledger changes.

**Tests.** `tests/audits/test_late_passes.py`. The history checker now also requires the conviction of such a signer.
