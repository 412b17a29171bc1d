# A reader overturned the owner's orders after a restore

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** After a restore of the run directory and all nodes, a reader submitted lost orders again. That reinstated a participant that the owner had just
revoked, and replaced a new replica key and beacon by ones that no replica had, which stopped finality.

**Cause.** The counter caught up only with the ledger, which was as old. Lost orders are public, and had higher numbers than the new ones.

**Fix.** Order numbers continue from the time in milliseconds, so the first new order supersedes every lost one. A random jump, as for invites, would
not do: a second restore of the backup must get higher numbers than the first.

**What failed.** The first version used the clock only if the counters file was a copy. A second independent test rolled a snapshot back, and returned to an original directory
after its copy had been used. Neither leaves a trace, so every order now uses the clock (`test_a_snapshot_of_the_file_system_repeats_no_order_number`).

**Cost.** Order numbers have 13 digits, and are not consecutive. The owner's clock must not have been far ahead at an earlier restore.

**No fix exists** for the time before the first new order. A lost order has the same bytes as one that the owner signed offline after the backup and submits
only now, and restored nodes must accept that. The manual says to issue an order before opening the ports.

**Tests.** `test_first_order_after_a_restore_supersedes_the_lost_ones` and `test_order_numbers_rise_across_repeated_restores`.
`test_a_lost_order_is_refused_before_the_first_new_one` is expected to fail.

**Later.** A third independent test signed one order after the backup with the clock two hours ahead. The counter stayed in the future, so after a restore a lost order
overturned a new one. [Authorizations](order-authorizations.md) closed that for readers, and also the time before the first new order: the argument above holds only for order files.
