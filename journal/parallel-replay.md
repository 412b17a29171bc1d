# Parallel replay

## Problem

Replay of 600 hosts and 100 rounds took 3.6 to 3.9 s on 16 and on 32 cores, and 4.2 s on 4. Its floor
is 9.5 CPU seconds: signatures 6.2, hashing 1.9, summing 0.8, reading 0.6. Two costs did not divide
by the cores: the ledger transition (1.9 s of sequential Python) and a second of imports and Numba
cache loading in every worker.

## The transition

| Option | Assessment |
|---|---|
| A cheaper transition | Its cost is spread: assignments 0.59 s, headers 0.44, passes 0.33, draws 0.25, finalization 0.23. The target on 32 cores is 0.45 s in all. Not built |
| Untrusted snapshots in the export (chosen) | Spans between snapshots run in parallel, and each must reproduce the next snapshot. 42 snapshots of 0.74 MB add 0.5% to the export |

Comparing decoded states would have been too weak: dictionary order is state, and `==` ignores it.
Comparing the replicas' snapshot bytes would have been too strong: a set's order depends on its
history. The export's snapshots sort the sets and keep the order of dictionaries.

The first version had two faults. It found snapshots by listing their directory, so a missing one
only cost time. That broke the promise that any missing file fails, which the demo's test noticed; an
index now names them. It also dropped the first pass over the hash chain (0.11 s), so an uncertified
edit could read as an accusation of a participant. That pass now runs after any error.

## Worker start

Workers are forked after the kernels are loaded. A fork took 13 to 19 ms in a virtual machine, so
each child forks half of the remaining workers. A caller with other threads must not fork, and starts
one new interpreter as the root of that tree.

## Each change's own gain

Each row removes one change from commit b773ce4. The rows ran alternately on 16 cores of a busy
32-core AMD EPYC virtual machine.

| Variant | Wall seconds | CPU seconds |
|---|---|---|
| All changes | 1.55, 1.50, 1.62 | 18.1 to 18.7 |
| No snapshots: one span, which no other work overlaps | 3.44, 4.51, 4.47 | 17.5 to 17.7 |
| A new interpreter as the root of the workers | 2.26, 2.58, 3.03 | 19.0 to 19.6 |
| Updates in batches of 2 MiB instead of 512 KiB, which fit in the level-2 cache | 1.59, 1.72, 1.57 | 19.0 to 21.4 |
| The first parallel design, below | 1.86, 1.92, 1.99 | 19.2 to 21.3 |
| None of the changes | 6.50, 6.30, 6.24 | 31.4 to 32.3 |

The first design checked signatures inside each span, had a snapshot per round and returned decoded
headers. A timeline of its jobs showed two stalls. The first span, with all enrollments, took 0.4 s
while later results waited for it. Decoding 60,000 headers triggered full garbage collections in the
parent, 0.2 s in all. Signatures are now jobs of 512, and the parent passes them on encoded.
One malloc arena in the parent gave 1.3 s against 1.6 s in one comparison, but the workers' CPU time
moved with it, so the machine's load may explain that. It was not adopted.

## Result

An otherwise idle 32-core AMD EPYC virtual machine, commits 2b057ed and b773ce4 alternately. The strict
floor is one thread's CPU time divided by the cores. The measured floor is the same work in
independent processes, without their start and without imbalance.

| Cores | Before (s) | After (s) | Times the strict floor | Times the measured floor |
|---|---|---|---|---|
| 4 | 4.13, 4.45, 4.20 | 3.24, 3.50, 3.36 | 1.39, 1.44, 1.43 | 1.21, 1.07, 1.31 |
| 16 | 3.69, 3.66, 3.58 | 1.31, 1.20, 1.32 | 2.22, 2.02, 1.97 | 1.53, 1.43, 1.46 |
| 32 | 3.87, 3.62, 3.84 | 1.09, 0.97, 1.02 | 3.54, 3.31, 3.19 | 2.16, 1.90, 1.93 |

On 32 cores the measured floor (0.51 s) is itself 1.7 times the strict one. Replay's 20 CPU seconds
account for 0.6 s. On the busy machine, forking took 0.1 s and the workers' exit 0.13 s. The parent used
a CPU second, of which the sequential optimizer steps took 0.3. Not waiting for the workers' exit would
only have hidden that time.

## Re-execution

`--reexecute` took 29.5 and 29.6 s on 32 cores, against 31.5 s before (one run). That is still 61% of
32 times one process's rate, and 87 and 92% of the best of three runs of 32 independent processes.

The guess was the cache: a contribution touches a 1.7 MB arena and 1.6 MB of step results, and a core
has 1 MB of level-2 cache. To bound the gain, all matrices were mapped onto four blocks, which runs
the same instructions with wrong results.

| Milliseconds for four steps | 1 process | 32 processes |
|---|---|---|
| As it is | 9.2, 8.8, 8.6 | 12.7, 14.5, 13.9 |
| One step's result at a time | 8.7, 8.8, 8.8 | 13.5, 14.4, 13.8 |
| That, and a 0.5 MB arena | 8.5, 8.7, 9.0 | 13.6, 13.8, 13.2 |

The guess was wrong, so the kernels are unchanged. The guest reports one thread per core, but a matrix
product within the level-1 cache runs only 21.4 to 22.6 times as fast on 32 virtual cores as on one.
That fits virtual cores that share physical ones; the probe cannot tell this from a lower clock rate
under load. Against that count the efficiency is 87 and 91%. Timing pairs of pinned processes on the
busy machine found no fixed siblings. On that machine one contribution took between 3.9 and 12 ms
at different times, with the same code. The cause is unknown, so only rates of one run are compared.

## The benchmark's input

The demo needed 150 s and 24 GB to produce the export. `benchmarks/generated_export.py` needs 50 s and
5.8 GB. It executes every contribution and drives the production transition and planner without
servers. Its ledger has 14,251 entries and 90,378 signatures, against the demo's 13,679 and 89,118,
but no conviction. With 16 threads it took 2.5 s per round, and with 16 processes 0.7 s.
