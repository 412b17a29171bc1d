# What a restore leaves open (K25)

The documents admitted these two limits. I looked for a fix of each, and found none that keeps the design. Each has a test
in `tests/owner/test_restore_limits.py` that is expected to fail.

**`invite` can repeat an index.** Invites are signed offline, and the ledger learns of one only when it is redeemed. If every
copy of the counter is old, nothing records the unredeemed ones. Skipping ahead after a restore would need a bound on their
number, and would also happen after each harmless copy of the directory. Random indexes would break `slot_count`, which gives
consecutive indexes disjoint data. Only the first holder enrolls; the second gets an error and needs a new invite.

**An old backup certifies other checkpoints.** A cluster that is restored from a backup has exactly the bytes of one that was
merely stopped at that moment, and that one must continue. Only an outside witness can tell them apart. A volunteer could present a
later certificate, but none needs to be online, and a new volunteer has none. `verify` and `export` report the fork.
