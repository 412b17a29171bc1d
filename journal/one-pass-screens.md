# One pass over a fully audited round's updates

**Problem.** The first member of a round's rotation read and decoded every update twice: for the sum, and after the commit for the screens. Until then it kept the
payloads in memory, or read them from disk again. The second pass cost more than the first, because it computed all five statistics and a sketch. A fully audited round, the default,
uses only one of them: the leverage, which depends on the update and on the parent's second moments, and not on the sum.

**Design.** `RoundSums` measures each batch's leverages in the kernel that adds it, while the decoded record is in registers. `LeverageCache` keeps 8 bytes per update, by its digest, until the round is final.
A rollback that keeps an update therefore measures nothing again. A member that is asked without having measured, after a restart or as the second choice, makes a pass for the leverage alone.
The reply's format and the selection are unchanged, so aggregators of both kinds can serve one round.

Milliseconds of CPU per payload of 409 kB, in batches of 20, on one core of a busy machine:

| Option | Sum | Screens | Reading again | Total |
|---|---|---|---|---|
| All statistics in a second pass, as before | 0.35 | 3.8 to 6.5 | 0.16 | 4.3 to 7.0 |
| The leverage alone, in a second pass | 0.35 | 0.51 | 0.16 | 1.02 |
| A prototype of one pass | 0.95 | | | 0.95 |
| **One pass** | 0.71 | | | 0.71 |

The roofline is 0.26: an addition and a table lookup of one cycle for each of 348,000 entries.

**In [the run that measured the kernels](vector-kernels.md),** the three aggregators took 17.8 core-seconds per round before (16.6 to 17.9) and 14.9 after (14.7 to 15.0).

**Rejected: measuring at ingest.** Every member would measure every update, three times the work, and with batches of one, which stream all second moments through the cache per update.

**Sampled rounds keep the second pass.** Their cosine and overlap screens need the finished sum.
At full size, on two-core servers with 150 million parameters each, that pass took 31 s per round and limited finality. It ran in batches of six, with the general decoder.
Milliseconds per payload of 25 million parameters, on one core of a busy machine:

| Batch | General decoder | Vector decoder, and sums in lanes |
|---|---|---|
| 6 | 10.0 to 10.5 | 3.8 to 4.2 |
| 60, as now | 6.5 to 6.6 | 1.9 to 2.1 |

Numba's reference counts for four slices per record took 0.7 ms of a first version's 2.6.
