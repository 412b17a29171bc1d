# An unchecked fake convicted a pardoned key again

**Found by** a model that reviewed [the fix of N12](replayed-statements.md), by reading. A scripted ledger then reproduced it.

**Symptom.** A substitute with faulty hardware signed a fake, and a rollback abandoned its base before any audit. The key was convicted of
something else, and pardoned. A colluder then signed an earlier round's struck fake again, so the base returned. Anybody could upload the old
fake for the newly appointed key, and it convicted.

**Cause.** Nodes refused only headers that the referee had proved false, and the referee checks struck headers but not abandoned ones. The
state did not even keep one that no draw had selected.

**Fix.** Under revision 1 the state keeps every abandoned header of a substitute. If its base returns and its key was pardoned since, the referee
re-executes it, and aggregators answer `unavailable` until then. A false one is then refused and convicts nobody again. A correct one is accepted.
Refusing all of them was simpler, but the pardoned key would sign the same bytes, and may be the only substitute online.

**The same mistake elsewhere.** The leader forgot a convicted key's reported headers only at a rollback, an opening or an order. If that order was the
pardon, it then accepted them. It now reconsiders at every verdict and equivocation.

An upload that is still in flight at the pardon counts as new work. Its key was then convicted and pardoned within one open round.

**Cost.** One re-execution per such header, before that key can fill the slot.

**Tests.** `tests/audits/test_replayed_headers.py`.
