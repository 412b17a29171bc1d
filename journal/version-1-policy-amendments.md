# In a version 1 run, an amended audit policy applies to the open round

**Found by** an independent test of the operator's tools (its find 2), by a model that had not written the code.

**Symptom.** A round that opened under `audit_rate = 1` became final with 1 of 4 contributions re-executed, after the owner had
lowered the rate. Its certificate said so.

**Cause.** Release 0.1.0 documents and implements "applies to later seals". The documents of 0.2.0 stated the rule of version 2
for all runs.

**Decision.** The sentence was wrong, and is corrected. The transition of version 1 cannot change, because release 0.1.0 must still
replay such a run. Refusing the order while any round is not final would give version 2's rule, but would break a command that both
releases accept. An owner who wants that rule pauses the run first.
