# An unchecked fake convicted a pardoned key again

**Found by** a model that reviewed [the fix of replayed statements](replayed-statements.md), by reading. A scripted ledger then reproduced it.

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

**A fake in flight.** An upload, relay or report that was delayed across a conviction and a pardon in one open round also convicted again. This was first left
open, because a header has no signing time. But these messages have one: each carries the log index that its sender had reached, and the header is not
public, so only its own key could send it with a later one. For a round that the pardon covers, aggregators and the leader now ignore a message from before the
pardon. A running host gets `unavailable` and repeats its upload.

**Cost.** One re-execution per such header, before that key can fill the slot.

**Tests.** `tests/audits/test_replayed_headers.py`, and `test_upload_from_before_a_pardon_neither_fills_nor_blocks_its_slot`.
