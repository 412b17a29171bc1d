# `reinstate` succeeded without effect for a key that had not followed

**Found by** an independent test of the volunteer's client, by a model that had not written the code. In a successor, `revoke ID` and `reinstate INDEX`, or the reverse, left the key barred with exit status 0.

**Cause.** The ledger equates a key's index and invite id only once it has enrolled. Until then each order undid only a revocation of its own kind.

**Fix.** The commands resolve both names from the successor's first orders, which works offline. `revoke` names an inherited key by its index, and `reinstate` names it in both ways.
Replicas refuse a new reinstatement after which such a key stays revoked, which covers order files and older commands. `reinstate` also fails for a key that the run has not inherited, where it had no effect either.

**Rejected.** Resolving the names in the transition. It needs a revision, and stored revocations would still have one name.

**Cost.** One pass over the inherited keys per order.

**Tests.** `tests/owner/test_inherited_names.py`.
