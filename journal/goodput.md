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

## A timeline of one rollback

We expected waits for substitutes, and found saturated cores. With 600 hosts on 18 cores, a
re-derived round took 1.7 to 1.9 s. Three quarters of its slots were filled only after 1.1 to 1.4 s,
and substitutes and the commit added 0.4 to 0.6 s. It used 22 to 27 s of CPU time:

| Processes | CPU seconds |
|---|---|
| Hosts and auditors: 18 ms per slot, against 9.3 ms on one core of an idle machine | 9.7 |
| Replicas, aggregators and referees | 8.5 |
| The load test's link proxies | 3.7 |
| Readers | 3.5 |

The other costs: 0.3 s from the challenge to the verdict, 1.7 s of discarded open round, 0.3 s to sum
the kept first round again, 0.5 s for the leader kill and 0.4 to 0.7 s for the cut. The reopened round
sealed at its deadline. The time from the fake to the challenge costs nothing, because the depth is
the finality lag.

### Changes

Unless stated otherwise, these runs had half the workload (300 hosts, 1,500 readers, 75 audits) on 16
cores, while other work used the other 16. That work moved the CPU time of equal runs by up to 40%.

| Change | Measure | Before | After |
|---|---|---|---|
| 6. A verdict waits for the seal | Cost of the open round, one run each with 300 and with 600 hosts | Estimated 1.4 s and 1.6 s: its age at the challenge, plus a game | 0.93 s and 1.55 s |
| 7. Early substitutes | Four re-derived rounds, alternating | 3.48, 4.01, 4.18 s | 3.60, 3.92, 3.63 s |
| 8. Proxies without a queue | Their CPU time per re-derived round, seven rounds each | 1.3 to 1.7 s | 0.7 to 1.0 s |

6. **A verdict waits for the seal.** An unsealed round reopens at full length, so a conviction lost
   up to 3 s of it, and coverage audits run late in a round. A sealed round is only re-derived. The
   referee waits if the round is older than two substitute timeouts, which is the owner's own estimate
   of a re-derivation. That caps the loss at about 1 s. It gains nothing where recomputing takes as
   long as a round, and the default timeout therefore never triggers it. The price is a conviction up
   to one round later. The first version waited if the challenge held any round, which let older
   rounds become final with the passes of a proved cheater.
7. **Early substitutes**, which the section above rejected. They are backup tasks: a host that has
   filled its own slot takes one whose host is offline, needed a substitute in the previous round, or
   was among the slowest 15% of this round before the rollback. The ledger no longer enforces the
   timeout; it is the leader's heuristic. Appointing at the opening would have looked better, because
   the load test lets one host wait for two slots at once, which a real core cannot. The third
   signal is still flattered, because a straggler here is equally slow when it recomputes. The run
   of 3.48 s had a quieter machine (33 CPU seconds, against 42 to 47 in the other five). Limits of 13%
   and 20% did not differ beyond the noise.
8. **Proxies forward an unimpaired link from the socket's callback.** This corrects only the harness.
   The round's time did not change (1.0 s), because it still waited for the substitute timeout.

With all three, a conviction in round 21 cost 6.0 s in all, the kill 0.46 s and the cut 0.38 s, and no
due slot was lost. Two such convictions give 300 / 312.8 = 0.959.

### Tried or computed, and dropped

- **16 loop iterations between a fleet's inline executions.** We guessed that uploads queued behind
  other hosts' executions. Four rounds took 3.76, 3.69 and 3.97 s, against 3.60, 3.92 and 3.63 s.
- **A smaller depth.** 150 audits cannot give four rounds: the sample, screens and repeats take about
  50, and the rest covers 600 executors in five to six. In the model of `plan`, `coverage_rounds` of 4,
  5 and 6 gives depths of 5.7, 5.3 and 5.9, and 17.9, 15.6 and 8.2 timed fakes. Five would add 0.003 to
  goodput and double the fakes.
- **Regaining lost time.** A host that is absent may return before the deadline, so with dropouts the
  leader never knows that nobody is missing. Rounds of 90% length would regain 0.3 s each and score
  well, but only by taking slots from hosts that need 85 to 100% of a round, which goodput ignores.
- **Keeping the sums of non-final rounds** would save about 0.3 s per conviction, and only for a model
  whose sums fit in memory many times.

### What remains

A re-derived round of 600 hosts uses about 22 CPU seconds, of which the hosts take 9.7. On 32 cores
that is a floor of 0.7 s, and 0.3 s if nothing but the hosts shared them.

## The full benchmark, before and after

Three alternating runs each, on 32 cores that had priority on their host.

| | Before (80abe73) | After (17278b9) |
|---|---|---|
| Goodput | 0.9596, 0.9589, 0.9595 | 0.9645, 0.9615, 0.9662 |
| Due slots lost | 0, 0, 0 | 1, 1, 0 |
| Turnaround p99 outside faults, s | 0.37, 0.19, 0.17 | 0.10, 0.15, 0.14 |
| Rollbacks, s | 4.7 to 5.2 | 3.7 to 5.2 |
| CPU seconds of a run | 3,764 to 3,837 | 3,500 to 3,659 |

We had taken 0.934 for the system's figure, and that was wrong: the same code scores 0.959 here. Most
of the gap was a slower machine. All changes together, those of the upload and control paths included,
gain 0.005. The two lost slots were not traced.

## After separate coverage and direct I/O

Three runs on the dedicated machine gave 0.961, 0.874 and 0.922. Their cores had waited 368, 4,168 and
2,875 s for the host, at nearly equal CPU times of 3,832 to 4,067 s. To exclude a regression, the code
before these changes (9f9a9da) alternated with the new code on an idle machine.

| Code | Goodput | Rollbacks | Finality lag, p50 and p99, s |
|---|---|---|---|
| New | 0.961 | 7 rounds in 5.9 s, 6 in 4.3 s | 18.1, 25.0 |
| Old | 0.966 | 6 rounds in 4.2 s, 6 in 4.0 s | 17.9, 20.6 |
| New | 0.967 | 6 rounds in 3.8 s, 6 in 4.5 s | 18.1, 26.1 |

These are too few runs to resolve half a percent. The longer tail of the lag is what the model predicts
for [audits of substituted slots](substitute-coverage.md).

## A fleet that computes for most of a round

The figures above let hosts compute for a tenth of a round, and audits and referees take no time. With one paced
device each, release 0.1.0 scored 0.60 on `scenarios/fleet.toml` in an outside check, and 0.47 with every contribution
audited. A discrete-event model of the new rules predicted 0.984. Real processes gave 0.980 on a quiet
machine. Two more seeds ran side by side to save time, on a host that was contended as well, and gave 0.841 and 0.829.

The first run of the new rules lost 0.58 round lengths per accidental fake, against the model's 0.16. Five fakes
say little, so every slot was treated as a possible fake: its loss is how far into the next round its first audit,
plus 0.2 for the referee, would end. That estimate was 0.38, and it located the gap. The first answer came after 0.46,
0.76 and 1.10 round lengths at p50, p80 and p95, against 0.35, 0.51 and 0.77 in the model, and 45% of the audits
that were unanswered after 0.3 never got a duplicate. Planning duplicates by their expected gain, and a fix of the
client's queue, brought the estimate to 0.26.

### What each rule gains by itself

`benchmarks.fleets --synthetic --replicas 3 --case half-speed`, with one rule disabled in the source. Each run has
14 accidents, or 9 hostile keys, so a mean has a standard error of up to 0.1. Losses are in round lengths.

| Rule | How it was disabled | With | Without | The model's gain |
|---|---|---|---|---|
| Challenge at the first mismatch | Execute twice, as in version 1; two seeds | 0.13, 0.23 | 0.49, 0.59 | 0.41 |
| Idle auditors duplicate audits | `MAX_DUPLICATE_COUNT = 0` | 0.13 | 0.49 | 0.42 |
| Slow auditors have no weight | `DUE_SHARE = 100`, which also moves one timeout rule | 0.13 | 0.17 | 0.34 |
| The referee does not wait for the game; `hostile` | It waits one move timeout | 0.83 | 2.51 | 1.0 |

Three gains are confirmed. The rule for slow auditors is not: the model added each rule to a design without the others,
and duplicates evidently rescue the audits of slow keys as well.

### Wrong readings

- `hostile` scored 0.936 in 4 s rounds on six cores, above the model's 0.89. The loaded machine delayed uploads, and in a run
  with the same timing 12 of 30 late fakes missed the deadline. In 8 s rounds it scored 0.823.
- For the same reason, an accident cost 0.38 in 4 s rounds and 0.20 in 8 s rounds.
- Thirteen fakes in every second round gave a goodput of 0.29. None of those 130 fakes became final.

## Every default, on a contended machine

With the real decoder and screens, on 12 cores that other work also used, seed 2 scored 0.944. The estimated loss of a fake was
0.50, against 0.23 for the same code in the simulator. A timeline of every entry and
client event showed four causes besides the machine:

| Cause | Described in | Effect of its fix |
|---|---|---|
| Duplicates ran after everything else, and deferred audits before everything else | `audits-at-acceptance.md` | Estimated loss 0.52 to 0.35 on those cores, with the next two |
| 600 hosts sent up to 27 requests each after a rollback | `client-weights-cache.md` | Up to 49 lost slots per rollback, then up to 12 |
| A loaded leader handed over | `replica-replacement.md` | About ten handovers in 100 rounds, then two to eight |
| Restarted rounds got substitutes at once | `substitute-scheduling.md` | 0.63 to 0.51 per hostile key, in the simulator |

Seed 2 then scored 0.955 on the 12 cores, and 0.968 on 20. The rest is waiting for cores: even under `nice -n -19`, the processes
waited 7.2 s per 10.8 s of CPU time. An emulated device stands still while its event loop waits, so the audit capacity shrinks
as well. Seed 1 ran under `chrt -r 1`, which halved the median turnaround, and scored 0.973. Seed 0 scored 0.944, with several
seals that were late by up to 1.5 s; we suspect the shared disk. Its first minutes also overlapped the previous run's history check.
Under `chrt -r 1` and at half the load, seed 0 scored 0.981 without a handover; that run skipped the history check.
Seeds 1 and 2 then scored 0.980 and 0.976 in the same way, with the check.

### The rule for slow auditors, measured alone

The estimated loss over 4,900 slots resolves what 14 accidents could not. One run each on real processes, with the synthetic
program and 4 s rounds:

| | Slow keys have weight | They have none |
|---|---|---|
| Without duplicates | 0.494 | 0.445 |
| With duplicates | 0.148 | 0.169 |

Duplicates gain 0.28, but this rule gains only 0.05 alone, and nothing beside them. The model's 0.34 is not confirmed. There, an
auditor still executed twice before it challenged, which doubled a slow key's delay.

### What remains

- `new-keys` scored 0.975, and 0.976 to 0.991 before these changes. A departed key's whole queue waits for its timeout and then
  draws three replacements each. Longer deferral lengthens those queues; we did not isolate that.
- A recomputed round has 99% of its slots after 0.77 round lengths, and its last after 0.87.
