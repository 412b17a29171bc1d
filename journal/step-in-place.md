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
