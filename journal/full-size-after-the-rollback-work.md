# The full size after the work on rollbacks and commits

## Question

On 24 servers with one core each, release 0.4.0 took 47 s to sum four rounds again, 3.6 s from a seal to its commit, and 544 core-seconds per round ([where the time goes](where-the-time-goes.md)).
What are these now, and does finality keep up within disks of 25 GB while every pass is repeated?

Slices on one machine give the cost of a stripe, but not the tail of eight groups whose members share a core with a replica. The run holds 60 GB of optimizer state, and writes 48 GB per round.
The disks set the number of servers at 24, and the hosts' weights need 16 machines, as before.

## Method

Commit 99980c34, one run, with the options and machines of [the former one](where-the-time-goes.md#with-priorities-for-uploads-and-rollbacks). The leader's machine was destroyed in round 6, and an empty one started 185 s later.
A host equivocated in round 10. The hosts were stopped when **13 of the 14 rounds** were final, for lack of time. Other tenants took 116 core-seconds per round, against 205 in the former run and 83 in the one before it.
They took 41% of one machine, in the destroyed machine's group, and at most 10% of each other one. The export was not replayed.

## Results

All 16 stripes of the 13 rounds were right, 7,790 contributions were final, no acknowledged slot was lost, and no node exited. **Every speed target was missed.**

| | Release 0.4.0 | Now | Limit | Target |
|---|---|---|---|---|
| Summing rounds again | 47 s for four | 68 s for five | 6 s for four | 12 s |
| Seal to commit, median of all commits; of the rounds that hosts then computed on | 3.6 s | 3.1 s; 2.4 s | 0.65 s | 1.3 s |
| The nodes' core-seconds per round | 544 | 500: aggregators 439, replicas 56 | 73 | 400 |
| Goodput | 0.985 | **0.940** | | 0.98 |
| An aggregator's peak memory | 2.8 to 3.3 GB | 2.6 to 3.2 GB, and 3.4 on the replacement | 1.8 GB | |
| From the previous seal to finality, median | | 576 s | 450 s | |
| A late joiner | 191 s | 184 s | | 210 s |

The machines differ between runs, so neither the gains nor the losses can be assigned to the code alone. The run before the former one had 472 core-seconds and 2.0 s from seal to commit, on quieter machines.
Finality kept up, about one and a half rounds later than its window allows, because audits were pending. That made the rollback five rounds long. Disks had about 10 GB free at that time.

## Where the time goes

| Phase ends, seconds after the previous seal | Half | 90% | Last | Before (half; last) | Limit (half; last) | Why the last were last |
|---|---|---|---|---|---|---|
| An aggregator has its results | 1.2 | 1.8 | 2.3 | 2.0; 3.6 | 0.64 | The replacement, the starved machine, and one other slow one |
| Commit | | | 2.4 | 3.6 | 0.65 | The starved machine's group, in each of rounds 1 to 13 |
| A host has verified weights | 4.6 | 5.3 | 6.0 | 4.7; 5.9 | 2.2; 2.8 | A third of the tail is one host machine |
| Its update is accepted | 55.5 | 76.7 | 89.9 | 57.3; 89.3 | 42.0; 89.9 | Slower devices |
| The update has its first pass | 86 | 109 | 159 | 88; 207 | 74; about 110 | Not traced |

| The mean server, until 90% have | Seconds | Computing | Kernel and tunnel | Disk wait | Stolen | Idle | Waiting for |
|---|---|---|---|---|---|---|---|
| Results | 2.6 | 51% | 13% | 0% | 6% | 35% | Slower groups |
| Deltas | 3.7 | 17% | 12% | 0% | 4% | 72% | The mirror and the hosts' links |
| Acceptances | 71 | 23% | 19% | 0% | 5% | 57% | The hosts' computation |
| The seal | 16 | 19% | 13% | 1% | 4% | 70% | The deadline |

The kernel's counters add up to slightly over 100%. A stripe's upload took 2.0 s in the median, and 6.7 s for the slowest 1%. Of 264,000 such calls, 29% failed or were cancelled.
Most were probably offers, which hosts send first while aggregators report `link_full`, and whose answer `not_found` asks for the payload: on one machine, they came about once per stored stripe in some rounds and never in others, and 95% of all took under 1 s.
The records lack the error codes, so that is an inference. The report now lists offers separately, as `offer_stripe`.

| Seconds after the conviction | Half | 90% | Last | Limit |
|---|---|---|---|---|
| An aggregator has the first round's results | 8 | 22 | 39 | |
| It has all five | 23 | 36 | 66 | 7.5 |

No aggregator's core was idle until it had finished. Most needed 9 to 22 s of CPU time, which includes the open round's uploads, and the starved one needed 32 s. The replacement and the new leader's aggregator reported no result.
Seven groups had their majority after 17 to 32 s. The eighth needed its starved member, because its third was the replacement.

## What stands in the way

- **Summing again** is limited by CPU time on every machine, and then by one group. The fastest aggregators took 14 s, so even a run without a tail would miss 12 s. The first round is the largest step, as it rebuilds the state.
  Only another machine's core could take the starved member's work, and a step cannot move between groups.
- **Seal to commit.** The median group has its majority after 0.9 to 1.7 s. The commit waits for the slowest of eight, and then 0.2 to 0.6 s for its entry. The best rounds after the first took 1.8 s.
- **CPU time.** Rounds 2 to 5 took 399 to 418 core-seconds, before any sum was archived. Rounds 17 to 19, without a fault, took 469 to 477. The rest of the mean is the replacement and the rollback.
- **Goodput.** Thirteen rounds took 75 s too long:

| Seconds | Cause | Evidence |
|---|---|---|
| 30 | Ledger time stood still in rounds 7 to 9, because the new leader's entries took over 1 s to commit | Its log names that cause. Its core had no idle time during the uploads: the replica used 0.25, the aggregator 0.2, other tenants 0.2, and the tunnel and the samplers the rest. The followers' cores were 35 to 55% idle |
| 17 | The same in round 10, mostly during the rollback | The same log |
| 21 | Round 10 committed late, behind the rounds that were summed again | The starved member's result |
| 7 | Later commits and seals | |

The leader stayed on that saturated core until the end, and its clock stood still for up to 4.7 s in each later round. Handing the leadership to a replica with idle time might recover the first two rows. That was not tried.
Whether this round's batches of large uploads lengthen the leader's waits was not separated from the machine's speed.
