# A reader submitted lost orders after a restore

**Found by** an independent test of the users' tools, by a model that had not written the code.

**Symptom.** One order was signed with the clock two hours ahead. After a restore of the run directory and every node, a reader submitted a lost
`reinstate`, which overturned the owner's new `revoke`. With correct clocks the same worked until the first new order.

**Cause.** The ledger publishes all that a submission needed. [Numbers from the clock](restored-order-numbers.md) only shortened the time in which that mattered.

**Fix.** The owner signs each order a second time, in another domain. A replica requires that signature before it proposes the order, and drops it. Entries and
the transition are unchanged, so no revision is needed, and offline signing works as before.

Orders of earlier releases have no second signature and must still apply, so the signed bytes have to say which kind an order is. Only the number is free:
multiples of 1,000 from 10^15 on need an authorization. An earlier command adds 1 to the ledger's number, so it keeps working.

| Rejected option | Why |
|---|---|
| An order names the order or chain digest that it follows | The restored ledger is exactly what the first lost order follows. And an offline signer with a restored `owner/` could never sign a valid order again |
| Replicas refuse numbers from the future | The owner's counter would stay ahead, which locks the owner out, and the refused order would become valid later |
| The authorization as a new field of the order file | A script that posts a file's record to `/v1/orders` would break. As a suffix of the signature, it travels with the record |

The commands send it as a separate field, which earlier replicas ignore.

`--output` also keeps the last number in the user's state directory, which a restore of the run leaves alone. On that computer, a new order therefore
supersedes every file, whatever the clock showed.

**No fix exists** for whoever holds the order's file. Restored nodes must accept a file that was signed after the backup and never submitted, and a submitted one has
the same bytes. A file with a number from the future is likewise, once that time has come, one that an offline copy of `owner/` has just signed. The two tests for
this in `tests/owner/test_restore_limits.py` are expected to fail.

Two further ideas were checked, and not built. A refusal to sign while the clock is ahead of a replica's misses order files, which are signed offline, and a replica's wrong clock would
block a revocation. An expiry in rounds needs a field in a signed record, and a restored ledger is back at a round in which the file was valid. `restore` is not affected, because its successor has another run id.

**Cost.** 64 bytes per order file and request, numbers of 16 digits, and `submit` of earlier releases cannot read new files.

**Tests.** `tests/owner/test_order_authorization.py`. On real processes, the original case passes, and an order file and a `resume` of 0.2.0 applied before and after new orders.
