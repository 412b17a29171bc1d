# Each conviction read the whole history, and withheld certificates meanwhile

**Found by** an independent test at the system's limits, by a model that had not written the code.

**How it showed.** With 200,000 final contributions, five convictions per second made every read of a certificate fail with `the final rounds are being
recounted`, and `fetch` exit with 5. With 20,000 hosts, 200 convictions caused 55 s without a certificate. The scan took about 1 µs per contribution, so
one conviction or restart would have outlasted a command's 15 s after about a month of 600 hosts.

**Cause.** A certificate counts the final contributions whose passes still stand. The history is stored by round, so `VoidedPasses` decoded every round
since the key's enrollment, at each conviction and at each start. The leader's `build_final_audit_request` likewise loaded and hashed whole rounds to
find one header in each.

**Fix.** `WorkIndex` stores each final contribution once for its executor and once for each passer. A file holds a block of 262,144 contributions or
1,024 rounds, in 4,096 buckets by participant index. A conviction reads one bucket per block, and `ConvictedRounds` applies the rule to those rows at
once, in a thread. Only the latest block is in memory. Final audits take their rows from the same index, and read only the `Accept` entries that they name.

A read also took its position before it waited for the count, so any further conviction failed it with `has just changed`. It now waits first.

The index is derived, and is in no snapshot or digest. A replica builds it in the background from its history, which is also the migration of an earlier
release's directory. A certificate waits for it only after a conviction. A file's name has the chain digest of its last round, so that a start deletes
the files of a discarded ledger. A damaged, swapped or unwritable file is derived again from the history.

| Option | Result |
|---|---|
| The index, or the voided slots, in the ledger state | Every node would hash and copy data that grows with the run |
| An index by first passer alone, with all offenders' passes in memory | A third of the disk, but an executor's conviction would evaluate every offender's passes |
| No scan for a conviction without a disproved pass, unless a passer is convicted | Nearly all keys also audit, so the second conviction already needs it |
| Storing the result of the scans | Not built. A start reads the work of all convicted keys again, which a conviction of all of them would cost once |

**Cost,** in CPU time on a loaded machine, for one block with two passes per contribution:

| | 600 hosts | 20,000 hosts |
|---|---|---|
| Building rows on the event loop, per contribution, besides decoding the round | 1.1 µs | 0.9 µs |
| Writing, in a thread | 3.0 µs | 3.2 µs |
| Disk | 32 bytes | 32 bytes |
| Reading and judging one key's rows | 1.1 ms | 0.4 ms |

A year of 600 hosts in 90 s rounds has 800 blocks, so by extrapolation a key that worked all year takes 0.9 s from the page cache. Certificates still
wait while such keys are convicted faster than that, because none is served from an unfinished count.

**Tests.** `tests/replica/test_age_costs.py` counts the work of a conviction, a restart and a request for final audits at two ages and two fleet sizes.
`tests/replica/test_voided_counts.py` compares the counts with the plain rule on random ledgers across restarts, and covers the migration and damaged files.
