# The timeline of a round

## Problem

A round of 600 hosts took 0.33 s and one of 6,000 took 2.3 s: 1.6 and 3.6 times Flower's speed, against targets of 3 and 8. Every profile was flat, so the question was what waits for what.

## Method

`benchmarks.round_overhead` on a 32-core EPYC virtual machine. A sampler read each event loop's CPU time every 4 ms. Other runs recorded the CPU time and the duration of every step of a task and of every thread job.
Equal runs drifted by 15% within minutes, so variants also took turns within one run, a few rounds each.

## The timeline

Each digit is a thirtieth of a round, and the tenths of it in which that event loop ran. Before the changes below:

```text
600 hosts, 326 ms                                 6,000 hosts, 2,803 ms (with the recorder)
one of 16 host processes  356789986521000000000011111010    899999999776640000000000000000
a follower or its gateway 778876433324334323322233333323    999742010111111111110110110012
the leader                888999988867777887667777868856    356444353454444654343343342343
an aggregator's gateway   012245676542100001000000122021    001235554343211100000000000000
an aggregator             334655666767677765556555552452    233457777877788777765553431224
```

| Part of a round of 600 | What limits it |
|---|---|
| 0 to 76 ms: all hosts get the delta | Each replica answers 200 polls at 0.3 ms, while each host process works for 38 hosts at 2.7 ms |
| 30 to 280 ms: uploads and relays | Each aggregator's interpreter. Its loop computes for 190 ms, and waits 55 ms for the lock, which its own threads hold |
| 280 to 304 ms: the last acceptance and the seal | One commit of the log, and applying it twice in a row |
| 304 to 328 ms: the commit and the opening | The optimizer's step, the delta's sync, a report and one more commit of the log |

No timer or sync takes a tenth of the round. Of the aggregator's 190 ms, its own 200 uploads take 50, the 400 relayed ones 39, following the ledger 35, sending 13, and sums, reports and pending updates 19.
Three fifths of its cycles are the interpreter's, and a tenth the kernel's.

## Changes

Both took turns with their predecessors within one run of 600 hosts, 12 rounds each. Every variant had phases with rounds of 0.5 s, whose cause was not found, so only CPU times resolve them.

| Milliseconds per round | One aggregator's loop | All replicas |
|---|---|---|
| Before | 176 | 555 |
| The gateway validates and hashes a payload, and its aggregator compares the record's checksum | 177 | 582 |
| Also: acceptances, draws and passes are 1 ms apart per five hosts in rounds that seal when complete | 158 | 451 |

The first change does not show there. In two other comparisons it took the loop from 190 to 179 and from 214 to 201 ms, and the task of the own uploads from 44 to 27 ms, or from 63 to 29 with its waits for the lock.
It costs each gateway 20 ms, and the memory of Numba. The second makes a round final one to four of these short rounds later.
The client now builds one chunk map per slot instead of four, and hashes no empty exclusions. The profile gave those 6% of a host, and the change was not timed by itself.

## Tried and dropped

| Idea, with 600 hosts | The loop, ms, against 158 unless stated | Verdict |
|---|---|---|
| Copy into the disk's staging buffer without the lock, by NumPy or by one kernel call | Waits of 40 to 51 and 39 to 42, against 38 to 42 | **The wrong guess:** that copy was not what the loop waited for |
| Hash relayed updates on a thread | 153, and 15% more for the processes | The thread takes the lock back after each payload |
| Do not hash them at all | 138 | Only a bound: a member would vouch for another |
| No sync | 151 | Only a bound |
| Two concurrent batches per member instead of four | 154 | Too little to risk on distant members |
| Send relays from the loop | 217, against 183 | |
| A switch interval of 0.5 ms | 164 | |
| Relays 10 ms apart instead of 3 | 186, against 190 | |
| The leader sheds its polls from 500 hosts on | 167 | Each follower then needs longer for its own |
| Two gateways per aggregator; one per replica | Rounds of 0.36 and 0.32 s, against 0.31 to 0.33 | |
| The hosts of one process share a confirmation of the amendments | 161 | It would make only the load generator cheaper |
| Lean clients, as the bound of a cheaper client | A round of 0.27 s, against 0.31 to 0.33 | A host's 2.5 ms are a third aiohttp and a quarter the program. Writing to aiohttp's protocol directly would save about a fifth, on its private interfaces |

## What limits each row

`python -m experiments.shards_and_streams` has shards by host, a persistent stream per host and a lean client, but no ledger, limits, faults or repair. It bounds that design. One run each, on a quiet machine:

| Round, s | 600 hosts | 6,000 hosts |
|---|---|---|
| Roofline: three copies synced to the one disk, at 1.72 GB/s by three `dd` | 0.10 | 1.05 |
| The target, at Flower's 0.55 and 8.2 s on a quiet machine | 0.18 | 1.03 |
| The prototype, with four shards per member | 0.15 | 1.20 |
| The prototype, with one | 0.18 | 1.43 |
| The product, on quiet machines; with 6,000 hosts, a variant with other spacings | 0.29 | 2.22 |

- **6,000 hosts.** The target is the roofline of this disk, and the prototype misses it too.
- **600 hosts.** One interpreter per aggregator needs 0.16 s, plus its waits for the lock and 0.05 s from the last update to the opening. The prototype meets the target, with none of the product's checks of wrong values, limits or ledger.
  Shards give it only 15%, so most of the gap is the work per update and per entry, not the number of processes. Neither shards nor streams were built.
- **20,000 hosts in 5 s rounds,** 97% lean, one run of seven rounds without faults or the history checker: every slot was kept, at 0.89 of the scheduled rate of rounds. The target is 0.95.
  Before these changes and those to the replicas, with the recorder, the rate was 0.69. An aggregator's loop then ran for 0.58 of the time, the leader's for 0.68, and all processes took 19 of the 32 virtual cores.
  Of that aggregator's time, 29% were its own uploads, 19% the ledger and 18% relays.

## Against earlier versions and Flower

Alternating runs on a machine that waited for its host for 18% of its CPU time, so equal runs differ by up to 2.4 times. Each figure is a run's median round in seconds. The time limit ended the series of 6,000 hosts.

| Hosts | Now | c4fc33ff | 4a58692 | Flower |
|---|---|---|---|---|
| 600 | 0.59, 0.38, 0.38 | 1.24, 0.51, 0.66 | 0.25, 0.31, 0.31 | 0.89, 0.93, 0.83 |
| 6,000 | 2.72, 4.01 | 3.31, 2.65 | 3.33 | 9.29, 7.27 |
| Failed requests | 0 in each | 8 in one run of 6,000 | 0 in each | |
| Servers' peak memory with 600 and 6,000 hosts, GB | 2.8; 6.1 to 6.6 | 1.6; 2.6 to 2.8 | 1.3; 2.2 | |

The gateways account for most of the added memory, by estimate. On four cores, 6,000 hosts had no failed request either, also beside eight busy loops.
