# A restore convicted, stalled or ended running volunteers

**Found** by independent tests of volunteers, orders and recovery, by models that had not written the code.
After the documented restore of all nodes, volunteers that kept running

- trained on an exclusion that the restore had lost. They were convicted or, auditing each other,
  finalized wrong updates as fully verified;
- repeated `log_index=130 is behind min_log_index=168` for minutes, or forever;
- exited with "participant 1 is not enrolled".

**Cause.** The client assumed that a ledger only grows. It kept the highest position and the longest
list of exclusions, replicas compared only the list's length, and a participant enrolled once.

## Fix

- Duties carry the digest of the list. Any other digest makes the client fetch the list again and
  replace its own, also by a shorter one. This does not depend on noticing the restore, because a
  restored ledger can outgrow a sleeping client's position.
- After an error with a lower position, `client/successors/restores.py` sends a read that passes a barrier to two
  replicas. If both answer below the position that it noted before, the ledger went back. This also
  frees a client from a position that was wrongly high.
- In that case, if the exclusions of a confirmed round change, or if two replicas refuse a poll that
  they accepted before, the participant cancels its uploads, audits and cached results, and enrolls again.
- A host compares the round's exclusions once more before it signs.
- An upload names the digest of the exclusions that it applied. An aggregator with others refuses it,
  and does not keep its header. Deterministic training can give a round the same base in both histories,
  so an upload that was in flight across the restore would be a fake, or one half of an equivocation.
- A plug-in's signing history stores the digest of the exclusions with each header, so a slot can be
  signed again under other exclusions, also after a restart.
- Volunteers of release 0.2.0 send only a count. If it exceeds the ledger's after a barrier, the poll is
  `invalid`, and they exit unconvicted. With equal counts they must be restarted.

The first design restarted only if the new list did not extend the old one. That misses an owner who
excludes data for the first time just after the restore: the list grows, but for rounds that the client
has already computed. The test is now whether any confirmed round reads other data.

Anybody could remove the digest from a kept upload, so it later [moved into the signature](signed-exclusions.md).

Readers do not reset. They fail with `UnavailableError` until the ledger reaches their position.

**Cost.** One read per second at most while errors show a lagging node. `*.headers` has a new record
kind; the old one is still read.

**Tests.** `tests/client/test_restores.py`, `test_excluded_data.py` and `test_signing_history.py`.

## Wrong digests in an assignment

A host kept the first assignment of a slot. The poll now fails over if `stripe_weights` do not hash to
`base_digest`. Wrong deltas cannot be detected in advance, so every third failed load takes the lineage
from another replica instead. Test: `tests/client/test_wrong_duties.py`.
