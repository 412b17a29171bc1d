# An aggregator dropped evidence of equivocation

**A pardoned key.** An independent check of clients' histories, by a model that had not written the code, sent two headers for a
pardoned slot and then equivocated in a new round. The key was never convicted. The detector kept one proof per key, ignored the key's
headers meanwhile, and deleted them all even if the ledger rejected the proof.

It now keeps a proof per slot. After a read barrier it proposes only those that can convict, so a replayed pair logs nothing. It drops a
convicted key's header only after a barrier that began later than its arrival, since its own state may lack a pardon.

**An undecodable header** was known from reading. One wrong value in memory made the peers refuse a whole batch of forwarded headers, at
every retry. A final round that could not be read blocked later ones too. Each header now fails by itself, and after a failure the
signatures are verified, and wrong headers dropped.

**A stale `invalid`.** The same check saw a paused aggregator answer "the executor is convicted" for an accepted upload of a pardoned
key. Pardons had made that state reversible, but no barrier preceded the refusal. One does now. A substitute's equivocation also passes one,
since a pardoned substitute may fill its slot again. A host's does not: it never returns to that round, and the barrier only delayed the reply
while the replicas were paused.

**Tests.** `tests/aggregator/test_evidence.py` and `test_stale_views.py`.

## What remains

An equivocation is certain to be proved once a majority of stripe 0's group has both headers, or one of them is accepted. Two gaps have no fix:

- A node that is cut off when it refuses a header has the only copy. It cannot replicate before it answers, and not answering proves nothing either.
- A key can sign headers for endless slots that no round has. Any bounded store must forget some, here beyond 16 per key. Slots that the key may
  fill are exempt, and an accepted header is in the ledger, so no forgotten header has had an effect.
