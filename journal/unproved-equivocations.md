# Two equivocations that no design proves

The documents admitted both, and `tests/aggregator/test_known_issues.py` shows them. In neither did the forgotten header fill a slot, so it
changed no round. A header that a round accepted is in the ledger, and is always compared.

| Case | Why no fix exists |
|---|---|
| The only node that received the first header is cut off, and then loses its disk | A proof consists of both signatures. No message left that node, so the first is nowhere but with its signer. Withholding the reply would not change that |
| A key signs more than 16 headers for slots that no round holds, and then contradicts the oldest | Any one of them can be contradicted later, and a signature cannot be compressed. Keeping all lets one key fill every aggregator's disk, at any limit of rate |

That claim was wrong for one kind: a header that a round accepted on a base that a rollback then abandoned. The ledger's state drops it, and the aggregators' copies
counted against the 16. They now read such headers from the replicas' entries, between the base's commit and the last rollback of that round, when a header for the slot arrives.
Exempting the copies from eviction was rejected: it needs a stored flag, grows with every rollback, and still fails on a new disk or one that was down during the rollback.

Three other rules for the second case were considered.

| Rule | Why not |
|---|---|
| Keep the oldest headers instead of the newest | It passes the test, but the signer then sends the 16 others first |
| Answer `unavailable` once a key has 16, so that every answered header is kept | An honest host whose uploads were late 16 times would never again learn `round_closed`, and the unanswered pair still goes unproved |
| Convict a key for signing a slot that no round holds | Honest hosts do that after a restore |
