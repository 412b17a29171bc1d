# Summing rounds again: the tail, and the work

**Problem.** With 1.2 billion parameters on 24 servers of one core, summing four rounds again took 47 s, against a limit of 6 s and a target of 12 s.
It needed 9 s of CPU per aggregator. In the run before, the median aggregator took 17 s and the last 51 s ([who a rollback waits for](rollback-priorities.md)).

## Method

`python -m experiments.resum_slice` runs one group of `benchmarks.real_size`, with an archive. Each server has one core for its aggregator and its replica, and each
aggregator has two stripes of 75 million parameters. The script records the CPU time of each thread job, and can wipe a member when the conviction's round opens.

Rounds last 9 s with 60 hosts, which gives the full size's rate of uploads. Snapshots and archive copies are therefore ten times as frequent, and some overlap the rollback.
A slice has no tunnel, and one replica's load is small.

## Where the time went

CPU seconds of the two aggregators that formed the majority, at commit 9ba0aeea on an idle EPYC, in a rollback of four rounds to the initial weights (13.6 s):

| Work | Before | After, in 9.4 s | Limit |
|---|---|---|---|
| The parent state: here the initial one, otherwise a snapshot | 1.8 to 2.0 | 1.1 | 0.3 |
| Decoding eight sums | About 1.2 | In the next row | 0.1 |
| Steps | 2.2 to 2.4 | 4.1 to 4.2 with decoding and the sums' hashes | 0.5 |
| Hashing the sums | 1.7 | In the previous row | 0.8 |
| Hashing the states | 1.5 to 1.6 | 1.4 | 0.8 |
| Encoding the oldest round's new sum | Up to 1.5 | 0 | 0 |
| The process, with uploads and its event loop | 11.6 to 11.7 | 8.0 to 8.1 | 2.5 |

The limit hashes 6 GB/s and moves 15 GB/s. That is one run of each side. The aggregators computed for 86% of the time, so a slice has little waiting and no tail.

## The tail had two causes

**All three members of the first group shared their cores with replicas.** Node *i* of each role runs on machine *i*, and a group had consecutive aggregators. Groups 0 and 1 thus held
all five replicas. After the loss of the leader's machine, both survivors of its group had a replica, and one had the new leader. They were the 32 s and the 51 s.

One commit let `init` rotate the machines, so that each of those groups has one replica's machine. A majority of every group then has no replica, and after the loss of a replica's machine, neither survivor has one.
The loss of another machine still leaves one such member in five of the eight groups. No slice has several groups, so **this change is not timed**; by that run's figures, the last aggregator should approach the median.

| Option | Verdict |
|---|---|
| Put the replicas on every third machine | It changes documented addresses, and how a successor's draft infers its machines |
| Any permutation of the aggregators | An owner who lists machines in alternating zones would lose the separation of copies |
| **A rotation within each remainder by the copy count** | Built in commit 3b3be295, and **reverted** |

An independent test, by a model that had not written the code, found that the rotation separates zones only if their count equals the copy count. With five copies and three alternating zones a group had
three or four copies in one zone, instead of two, and the loss of that zone stopped eight real machines. The run at full size had the rotation, and its tail remained. Groups are consecutive again.

**The replacement downloaded from the two members that the commits waited for.** It cannot report before it has every update, 735 MB per stripe and round. A member that needs more than an eighth of
its weights' size now waits for the new commits, for at most a quarter of a round after the latest one, and not at all if its peers are no majority.

| Option | Verdict |
|---|---|
| The peer refuses while it derives | A refusal looks like an outage, after which a member may ask the referee to execute updates again |
| The peer holds each request | It would need a longer timeout, which delays the detection of a dead peer |
| Let a member vote with a copied sum, without the updates | It could use the replacement's core, but a commit would no longer prove that a majority holds the round. Not built |
| **The requester waits** | Chosen. The bound costs up to 22 s if a peer hangs unnoticed |

## The work

| Change | Gain by itself |
|---|---|
| The fused step, which the healthy path shares | Its CPU time in a half-size rollback fell from 2.8 to 1.3 s, in one run of each |
| The oldest round's new sum is no longer encoded before its result. A backup corrects the earlier sum, also of a final round | 0.6 to 1.5 s of CPU leave the critical path. Later rounds that become final at once no longer add all their updates again |
| A stored sum passes through the step in blocks | No array of 300 MB, which costs 0.75 s on servers that map 0.4 GB/s. No gain on this machine |
| A final round is replayed from its delta and its moments | 3.2 against 4.1 ns per parameter and round, from the kernels' times |
| A sum that is only in memory is corrected there | Counted, not timed: 600 additions and 735 MB of reads per stripe, if a conviction comes within about 10 s of a commit |

**Wrong guess: streaming would save passes over the memory.** Decoding, stepping and hashing took 6.9 and 7.6 ns per parameter in blocks, against 6.9 and 7.1 with a recycled array. All three are bound by instructions.
The last four changes together, against the same commit without them, on half-size stripes and a busy Xeon, in a case without replay: **5.0, 5.3 and 4.3 s against 4.1, 5.6 and 4.0 s, so no gain.**
They stay because of the cases that this comparison lacks: slow page faults, a replay, an unstored sum, and several stripes on several cores, which no longer wait for one spare array.

**A faster decoder failed.** A table of 2,048 to 8,192 entries that fits the level-1 cache, with a slow path for ambiguous slots, took 1.65 to 1.72 ns per total against 1.57.

## Result

Seconds from the conviction to the last new commit. Three alternating runs of 9ba0aeea and 7573d053 on an idle EPYC, three slices at once on one disk. The later commit has other speed work too.
The ledger abandoned four commits in the runs marked \*, and three in the others.

| Case | Before | After |
|---|---|---|
| Three members | 13.6\*, 11.5, 12.3 | 10.8, 9.4\*, 9.2 |
| One member is being replaced | 14.7, 14.1, 14.6, 11.6, 12.9, 16.7 | 9.9, 8.9, 10.8 |
| The same, with `--no-throttle` | | 14.7, 10.6, 12.8 |

An aggregator's peak memory was 2.4 to 2.8 GB before, and 2.1 to 2.9 GB after. Both are within the budget of 3.24 GB, and the earlier full-size runs had 2.8 to 2.9. The cause of the higher maximum is not traced.

## What stands in the way

Four rounds still take about 7 s of CPU in thread jobs, so 12 s need three fifths of a core. At full size, the tunnel, uploads and other tenants left the median aggregator half of one.
A rollback also has more rounds when finality lags, at about 1.4 s of CPU each.

| Part | ns per parameter on the Xeon | What would shorten it |
|---|---|---|
| Hashing 16 bytes | 4.0 | A digest of narrower totals, which needs a new manifest version |
| Decoding and subtracting | 2.2 | A local form of one byte per total. Each healthy round would then code its sum twice, and the sums would need twice the disk |
| The step | 2.0 | |

Dividing the hashes among three members would save a third of them, but only in a complete group, which has no tail.
