# The optimizer's step in place

**Problem.** With 1.2 billion parameters and 600 hosts, a server needed 28 bytes per parameter, and 43 in a rollback, against a floor of 12. A result took 1.15 s on servers that
were half idle, and summing four rounds again took 19.6 s. Those figures are from 24 two-core machines.

## Where a round's CPU went

One stripe of 37.5 million parameters with 600 hosts, three members, TLS, full audits and archived sums, with each thread job's CPU time recorded. Core-seconds per round, scaled by 32, on
hyperthreads of a busy 2.1 GHz Xeon. The roofline counts one cycle per addition, and one pass over the memory or one hash per byte.

| Work | Before | Roofline | Change |
|---|---|---|---|
| Sums and leverages | 123, and about 175 with full-size stripes | 13 | [Larger batches](vector-kernels.md) |
| Step and hashes | 55 | 17 | Below |
| Coding, reading and verifying stored sums | 104 | 1 | [A vector code](vector-sum-code.md) |
| TLS and relay | 107 | 17 | |
| Archive and parity | 55 | 2 | |
| Disk writes; validating and hashing updates | 35; 26 | 2; 10 | |
| Event loops besides TLS | 100 to 160 | 5 | Mostly the ledger's entries: 37 per second woke every node |

## Leases

| Option | Verdict |
|---|---|
| A lock that readers hold | Rejected. A slow download would delay a commit |
| Explicit leases | Rejected. A reply's bytes stay in the transport's buffers after its handler has returned, so each of eight readers would need a release that is easy to misplace |
| An undo log | The moments are rounded, so it would be as large as they are |
| **A weak reference to the view that readers get** | Chosen. The deriver drops its state, and takes back each array whose view is dead. A forgotten reference costs a copy, and never a wrong byte |

## What a consumed parent breaks

- **A new member and one old member are a majority,** but the new one must first copy the head, which the old one has just overwritten. Keeping the parent during a stall would double the
  memory of all stripes at once. The old member instead drops its candidate's state, keeps reporting the result, and rebuilds the head.
- **A copied state has no snapshot yet.** It is not consumed until the disk can rebuild it.
- **A sum was dropped between its commit and the confirmation,** because no state was in memory then, and all its updates were added again. Only the profile showed that.
- **Replaying eight rounds per hash delayed a new member's copy** of the head by eight rounds. An existing test caught it. The replay now asks after each round whether a copy is faster.

## Kernels

Nanoseconds per parameter, the best of five calls on 25 million. Every result is unchanged.

| Change | Before | After |
|---|---|---|
| Top-k: column maxima bound the threshold, instead of twenty passes over the chunk | 1.74 | 0.65 |
| `balanced`: that, and scores in exact float64 | 3.40 | 1.60 |
| `balanced`: row norms without a constant loop length, which LLVM had unrolled and gathered across rows | 1.60 | 1.31 |
| Adam: reciprocals for two of three divisions, and 512-bit vectors | 4.50 | 3.20 |
| Adam in 32-bit lanes, with a check of the ranges and a fallback per chunk | 3.22 | 4.65: **dropped** |
| No copy of the state | 1.0 | 0 |

The 32-bit kernel had been twice as fast in a prototype that assumed small values and at least 32 earlier steps. With the checks and a general divisor, it took 160 instructions per 16 parameters against 124.
The wrong guess was that the divider limits this kernel. On a hyperthread, the number of instructions does.

## Rollbacks

| Per server and rollback of four rounds, with a snapshot three rounds older | Before | After |
|---|---|---|
| Snapshot read | 9.6 GB | 4.8 GB: the weights are in memory, less a few deltas |
| Seven sums read | 17 to 34 GB | 4.5 GB |
| States hashed; sums hashed | 8; 7 | 5; 4 |

That table is calculated. Half of a process's stripes take their turn at a time, which bounds the additional sums.

## Measured

`benchmarks.real_size --mixed-fleet` on an idle 32-core EPYC, with each aggregator pinned to its own cores: three alternating runs of 7090b2ca and 0d1328ec. The later commit also has other changes
to the network and the replicas.

| Run | Figure | Before | After |
|---|---|---|---|
| `--parameters 300000000 --stripes 4 --hosts 30 --round-seconds 6`, two cores per member, which is the full size's load on eight | Seal to commit, every round | 3.6 to 4.3 s | 1.7 to 2.2 s |
| | Peak memory of all nodes, per parameter and copy | 21.9 to 25.2 bytes | 14.8 bytes |
| `--parameters 75000000 --stripes 2 --hosts 250 --round-seconds 7 --equivocation-round 6`, one core per member, half of that load | Seal to commit, outside the rollback | 0.98 to 1.35 s | 0.80 to 0.94 s |
| | Summing four rounds again, beside uploads | 7.0 to 7.5 s | 6.2 to 6.7 s |
| | Peak memory of all nodes | 8.7 to 9.2 GB | 6.5 to 6.8 GB |

On a busy Xeon, a process with four stripes of 37.5 million parameters held 13.1 bytes per parameter besides 0.38 GB, and 18.5 at the peak of a rollback. An archive's copy of a snapshot has since stopped loading it.
A second profile, of one stripe of 75 million, scaled to about 465 core-seconds per round, of which sums and leverages took 71, the step and hashes 47, and coding and verifying sums 45.

## What stands in the way

**The targets of 1.5 s and 12 s are missed on that EPYC,** at about 2 s and, doubled, 13 s. Its cores are busy throughout: a result takes 11 ns per parameter there.

| Part, in ns per parameter on the Xeon | AVX-512 | Kernels compiled for AVX2 | What would shorten it |
|---|---|---|---|
| Hashing 16 bytes | 4.3 | 4.3; the library still used AVX-512 | Half of those bytes are the sum, widened to int64. A narrower digest needs a new manifest version |
| Adam in float64 | 3.2 | 5.8 | Exact steps only for the candidates of the top-k selection, after an estimate in float32. Not built |
| Selecting and applying the delta | 0.9 | 1.2 | |

The rollback gained least. That disk was fast, so decoding a compact sum, 3 ns, cost about what its smaller read saved. Replaying a committed round needs only its moments, which would save
another 2 ns per round, or a tenth of a rollback. That was not built.

**6,000 hosts** were not measured whole. With tiny stripes, one round took an aggregator with four stripes 26 core-seconds besides its TLS handshakes, before the overloaded load generator collapsed.
That and ten times the per-byte work of 600 hosts give an estimate of 2,700 to 3,100 core-seconds.
