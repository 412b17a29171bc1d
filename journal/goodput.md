# Goodput: where the time goes

## Problem

Goodput of 0.95 over 100 rounds of 3 s leaves 15.8 s for two convictions and two leader failures, if
no due slot is lost. A leader failure costs 0.3 to 0.4 s. A conviction costs the elapsed part of the
open round and the recomputation of every non-final round but the first, whose base is unchanged.

The first guess was that a rollback reaches back to the first fake. It reaches back to the
offender's first non-final slot, so its depth is the finality lag: about six rounds at 150 audits
per round. In the simulator, where computing takes no time, one conviction cost 9.5 to 9.7 s (three
seeds), which allows only 0.94. The largest gap was therefore in the protocol and not in CPU time.

A recomputed round cannot take less than the 0.5 s substitute timeout plus a fast host's 0.2 s. It
took 1.2 to 2.8 s.

## Method

`scenarios/goodput.toml` cut to seven rounds, with an equivocation in round 7, no coverage audits and
a 17 s window, so that exactly six rounds roll back. Each pair of commits ran alternately, three
times, on an otherwise idle machine with 32 virtual cores.

| Change | Rollback before, s | After, s |
|---|---|---|
| 1 and 2 (f7228e9 to 047b579, which also holds unrelated commits) | 6.89, 7.86, 9.07 | 4.84, 5.88, 7.15 |
| 3, 4 and 5 (60daf85 to e4222b0) | 6.97, 7.36, 7.74 | 4.79, 4.97, 5.07 |

Changes within a row were not timed separately. The two rows ran at different times, and before
change 3 a small slowdown of the machine was enough to start the feedback described there.

1. **The fastest idle hosts substitute.** Candidates without a slot in the round came first, which
   was meant to prefer dedicated auditors. It also preferred the 8% who had dropped out and the
   stragglers who had missed the deadline. A round waits for its slowest substitute, so the order is
   now that in which candidates filled their own slots.
2. **Appointments are on time.** The leader looked every 100 ms, so they came at 0.50 to 0.61 s.
3. **No substitutes during congestion.** With the cores saturated, 470 to 510 of 550 slots were
   unfilled at the timeout, and each got a substitute. The duplicates delayed the next round's
   start as well. The leader now waits while over a quarter of the slots, and over 32, are unfilled,
   for at most three timeouts. The price: if a third of the fleet has really left, each recomputed
   round waits two more timeouts.
4. **The loser of a race is told.** Filling a slot did not wake its other executors, so they computed
   and uploaded anyway.
5. A fleet's substitutes no longer download a delta that they hold. This corrects only the harness.

On a busy machine, 3 to 5 cut the CPU time of a recomputed round from 36 to 19 s (one run each).

## What remains

A recomputed round takes about 0.95 s. The five copies of its updates, some 0.3 GB, share one disk
that writes 1 GB/s, and every link passes through a proxy. Two rollbacks of 5 s, two failures of
0.35 s and 0 to 6 s of discarded open rounds give a goodput of 0.947 to 0.966; a seventh round in each
rollback takes off another 0.006. That is an estimate: the runs above were too short to measure it.

Not built: appointing substitutes at once for hosts that were slow before. It would evade the
timeout that the owner chose, and the load test would flatter it, because a host takes the same time
again when it recomputes.

## The estimate was too high

Two full runs gave 0.870 (commit 9d539ae, beside another 600-host cluster) and 0.934 (43f6b5e, on 30
otherwise idle cores). The better run lost 2 of 54,423 slots, so the loss is all pace. Its rollbacks
took 8.1 and 7.8 s, not 5 s. Two things differ from the short runs, and they were not separated: the
full run has coverage audits, and its machine was slower (turnaround p99 of 0.50 s against 0.10 s).
