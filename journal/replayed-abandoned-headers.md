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

**What remains.** A fake that is still in flight at the pardon counts as new work, and convicts. That takes a conviction and a pardon within one open round.
Its bytes are those of a fake that is signed afterwards, [which must convict](offences-after-pardons.md), so no rule on today's headers helps. Delaying the
pardon until that round is sealed would stop a run whose round waits for this very key. A signature that names the pardon would help, but 0.2.0's auditors
could not decode it, in any run with a pardon. That was not built. The owner avoids it by pardoning in a later round, or repeats the pardon.

**Cost.** One re-execution per such header, before that key can fill the slot.

**Tests.** `tests/audits/test_replayed_headers.py`.
