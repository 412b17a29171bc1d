# `follow_entries` joined two histories

**Found** by reading, in an independent test of clients by a model that had not written the code, and reproduced in the simulator.
A reader followed the ledger across a restore. Once the restored ledger had passed its position, it got that ledger's entries
after those of the lost one, with no error. No node ever had that sequence.

**Cause.** A reply named only indexes.

**Fix.** A reply identifies the log before and after its entries, and the reader requires each to continue the last. The value
hashes the index and the latest `Rejoin` nonce, which [identify a log](lost-and-forked-ledgers.md). A reply that differs counts as
a failed replica, so one wrong replica costs only a failover, and a restore ends in `UnavailableError`.

Comparing an overlapping entry was the alternative. Empty entries are equal in every history, and the overlap would end a long poll at once.

**Cost.** Two optional fields of 32 bytes per reply. Against replicas of earlier releases, nothing is checked.

**Test.** `tests/client/test_follower_restores.py`.
