# Overlapping removals left the beacon chain with a removed replica

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** One replica of five hung, so `servers remove` of another waited 10 s to deliver its new chain there. A second command removed the hung replica meanwhile. Both exited with 0,
and that replica stored the active chain when it woke up.

**Cause.** The first command listed the recipients before the delivery, and ordered the chain after it. The second took any chain that followed its removal for a secret one.

**Fix.** After its order, the command reads the ledger again, and repeats with a new chain if a recipient is removed. An interrupted command cannot do that, so a chain is also written to the
directory of each recipient before it is sent. An ordered chain counts as secret only if this run directory has it, and in no removed replica's directory.

Signing the order before the recipients are listed was rejected. A removal with a lower number can still be applied in between.

**Cost.** One more read of the orders. A repeated removal from another copy of the run directory now orders a chain of its own, which draws the non-final audits again.

**Test.** `test_replica_that_is_removed_during_the_delivery_lacks_the_active_chain`.
