# Replicas counted all voided passes again for each certificate

**Found by** an independent test of a run's age, by a model that had not written the code.

**How it showed.** After seven auditors with 880,000 final passes were convicted, replicas stalled for up to 4 s and held elections. One round was
committed instead of nine, and up to 63% of the certificate reads failed. Even without a stall, a third of the reads failed with `signed a later state
of the ledger` while the referee rechecked.

**Cause.** `VoidedPasses` kept an object for each voided contribution, and judged all of them on the event loop after each entry: for each certificate,
each read of the disputes, and the leader's choice of rechecks every second. Each recheck also changes the certificate, and a cosigner signed only the
statement of its own latest state.

**Fix.**

- Only a recheck restores a voided pass. `VoidedSlots` therefore keeps each block's slots in a sorted array with their counts. A recheck removes one
  slot, and an advisory, a variation or a removal of data marks slots as needing none. A certificate adds the blocks' counts.
- A key's work is read again only when a conviction of it gets its first disproved pass, not for each further one.
- The due rechecks are an iterator. The leader takes 48, and verifies each cached round once instead of twice per slot.
- A replica remembers its latest 1,024 rechecks, and signs the statement of the requested log index if nothing else has changed certificates since.
  That statement can only understate what was re-executed. Any conviction, advisory or order ends the memory.

On an upgraded directory of 0.4.0 with 915,000 final contributions, 21 auditors with 800,000 passes were convicted. In two runs on a loaded machine, 8
rounds were committed in 46 to 48 s, and no certificate read failed. The longest stalls were 0.5 and 1.0 s, with 0 and 2 elections. The control had 10 rounds and
0.1 s. Each verdict on a final slot still verifies the checksum of its whole cached round twice, which was the largest part of a replica's remaining time.

Moving `certificate_link` once per batch of rechecks would have needed a new ledger rule, and would have left the failures of existing revisions.

**Cost.** 12 bytes of memory for each voided contribution, until half of its block is rechecked. The first version compacted the block at each
recheck, which took 7 ms with 230,000 slots, and a sixth of each replica's time. A recheck now only clears flags.

**Tests.** `test_voided_passes_are_not_counted_again` in `tests/replica/test_age_costs.py`, and
`test_replica_that_is_ahead_by_rechecks_derives_the_requested_statement` in `tests/replica/test_voided_counts.py`.
