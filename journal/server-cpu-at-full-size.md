# From the seal to the commit, and the CPU time of a round

**Problem.** With 1.2 billion parameters, 600 hosts and 24 one-core aggregators, release 0.4.0 committed 3.6 s after a seal, against a limit of 0.65 s and a target of 1.3 s.
Its servers used 544 core-seconds per round, against a limit of 73 and a target of 400.

**Method.** Slices of `benchmarks.real_size` on four hyperthreads of a shared 2.8 GHz Xeon: `perf`, each thread job's CPU time, the event loop's stacks weighted by its CPU time, and counts of timers and calls.
The profile of 9ba0aeea showed none of the bug fixes since 0.4.0 among the costs of an upload or a result. The two commits were not timed against each other.

## Changes

| Change | By itself |
|---|---|
| [The step in one pass](fused-step.md) | 3.7 to 1.7 ns per parameter |
| The aggregate digest in aligned blocks | 2.45 to 2.06 ns, in one process |
| [That digest and the last additions before the seal](digest-before-the-seal.md) | Removes 2.1 ns from after the seal, unless an update is accepted in the last 0.75 s. Counted, not timed |
| [The order of hashes](order-of-hashes.md) | Calculated: 5 to 8% with two stripes per core and unequal speeds |
| [Batches of large uploads](batches-of-large-uploads.md) | 9.6 to 9.0 core-seconds |
| Routine changes wait for a thirtieth of a round. A peer's query and the check of an arriving relay are routine, and the repairs' polls coincide | A stripe's background work had run about 160 times per round instead of 90, and should now run 30 times. In a test, 300 queries cause 10 passes instead of 300 |

## Together

9ba0aeea against main with these changes, which also had others to audits and rollbacks. Three runs each.

| Slice | Figure | Before | After |
|---|---|---|---|
| Two stripes of 75 million on one core each, 40 hosts, rounds of 14 s, alternating | Seal to commit: each run's median, s | 1.75, 1.41, 1.28 | 1.06, 1.35, 1.15 |
| | Each run's worst round, s | 2.09, 1.67, 1.53 | 1.87, 1.80, 1.97 |
| | Until the median aggregator's results, s | 1.61, 1.26, 1.17 | 0.81, 0.92, 1.03 |
| | Peak memory of all seven nodes, GB | 8.46, 8.46, 8.00 | 8.78, 8.48, 8.50 |
| One stripe of 75 million, 600 hosts, one round of 90 s, three aggregators on one core, both versions at once | Core-seconds per aggregator | 12.3, 10.8, 12.0 | 10.4, 8.9, 10.5 |
| | Core-seconds per replica | 6.9, 7.0, 6.8 | 6.6, 7.1, 6.6 |
| | Seal to the next opening, s | 2.8, 3.0, 2.4 | 1.5, 2.0, 1.5 |

The worst rounds of the first slice did not improve, and their cause was not traced. Its replicas shared a core with the hosts, and other work shared the machine. Its peak memory is from the
first rounds. No change here holds another stripe-sized array, but three runs do not rule out a difference of 0.1 GB per aggregator.

## What stands in the way

**A result is now bound by BLAKE3.** It hashes 16 bytes per parameter at about 5.3 GB/s, which is 3.2 of 4.9 ns, or 0.5 of 0.75 s per core. Half of those bytes are the totals, widened to int64, by which
every stored ledger names its sums. Machines that lose cycles to other tenants took 1.4 times as long as quiet ones before, and nothing here changes that.

**The CPU time fell by 12 to 17%, where the target needs 26%.** The rest is flat. During the uploads of 600 hosts to two stripes of 75 million parameters:

| Share of an aggregator's samples | % |
|---|---|
| The interpreter and the event loop | 35 |
| The kernel | 19 |
| Sums, leverages and validation | 16 |
| Ciphers | 12 |
| The C library, mostly copies | 10 |
| BLAKE3 and checksums | 5 |

**Wrong guess.** The payloads that a sum releases together were expected to leave the heap and be faulted in again. The process had 1,000 page faults in those 20 s.

| Idea, not built | Estimate |
|---|---|
| Separate totals for the two signs, which saves one load per entry | 2%, on processors whose level-1 cache holds 48 KiB |
| Several histograms and no division in the encoder of stored sums | 1% |
| One wake-up for all periodic checks | Under 1% |
