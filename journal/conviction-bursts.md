# Two hundred convictions in one round

**Problem.** With 20,000 hosts in 20 s rounds, 200 keys that faked one round stopped all commits for 54 s. The target is 30 s.

**Method.** Real clients that host and audit, with TLS, three replicas and three aggregators. The five classes of hosts compute for 0.19 to 0.68 of a round, and every pass is repeated, so the
fleet has a backlog of audits. A *slice* is 3,000 hosts on five shared cores, whose 200 cheaters start in round 4. The slice reproduced the stall, because most of it follows the number of verdicts and not the fleet.

## Where the time went

Seconds from the first conviction, in the first slice at 9ba0aeea. The limit is the time at which the auditors have found the last fake, plus one derivation of 0.5 s.

| Phase | Half | 90% | Last | What it waited for |
|---|---|---|---|---|
| An auditor has sent its hint | Under 10 | 20 to 30 | 44, as a challenge | The auditor's queue, of 3 to 8 audits |
| The key is convicted | 25 | 47 | 51 | The referee, which logged four verdicts a second with 30 to 60 disputes open |
| The rounds are committed, and a new one opens | | | 51.4 | 0.5 s for four rounds. Every earlier derivation was voided |

| Process | Cause | Share of its samples |
|---|---|---|
| Referee | Each pass over its jobs listed the struck work three times, and each listing decoded every struck header five times, checked or not | 56% |
| Referee | A lock held from the guard's permit until the verdict was applied, so verdicts took turns | |
| Aggregator | Each derivation decoded every round's headers three times, and each pass of the repair those of every open round | 45% |
| Leader | A challenge or a verdict between a draw's plan and its entry rejects the draw: 162 of 224 | |
| Replica | Each verdict, even one that confirmed a struck update, sorted every open round's unfilled slots and woke their hosts | 7% |
| Replica | Each batch of entries derived the causes of voided passes from all convictions | 8% |

## Changes

| Change | Evidence for it alone |
|---|---|
| The referee ranks struck work by the table's columns, and pauses for four times as long as a pass took | 2 instead of 108 decodings in a test with two unchecked updates |
| The guard counts the verdicts in flight, so they overlap | With all changes, 12 convictions over links of 20 ms took 0.75 instead of 1.87 s of simulated time |
| `DrawGate`: within a round of a rejected draw, challenges and verdicts wait while the next draw is planned and confirmed | 1 of 31 draws were rejected in that simulation instead of 17 of 41, and 4 of 264 in a slice |
| An aggregator remembers up to which contribution it holds an open round. A seal is still checked in full | `_repair_updates` fell from 26% of the samples to under 7% |
| A verdict wakes only the executors of the slots that it emptied | 0 instead of 11 of 11 hosts in a test |
| The leader withholds the seals during a burst | Below |

## Faster verdicts made it worse

With only the first five changes and a pause of 0.6 s, half of the keys were convicted after 17 s instead of 25, but **the last after 75 s instead of 51.** Derivations now completed between verdicts.
Each opened round 5 on a base that still held fakes, every host downloaded weights and started its slot, and the next verdict restarted it. Passes fell from about 2,500 to 600 in ten seconds.
The old stall had protected the audits by accident. The longest gap between commits of any round was then only a few seconds, so that figure alone would have shown a success.

The leader therefore estimates the fakes that remain: each round's unanswered audits, times the share of fakes among its answered ones. While two or more are expected, a derivation survives with a probability
of 14% at most, so it waits. The wait needs four convictions within half a round, which leaves one or two cheaters unaffected, and costs an attacker four keys per half round. It changes no draw and no rule of the ledger.

## Result

Seconds from the first conviction to the opening of the round that survived. The pairs alternated. The last run after the changes also has those to the placement of audits.

| | Before | After |
|---|---|---|
| Slices | 51.4, 69.2, 63.5 | 45.9, 43.7, 41.1 |
| In those: half of the keys are convicted | 25, 26, 35 | 22, 14, 11 |
| In those: an aggregator's CPU seconds in the second 20 s, against 3 without faults | 8.6, 7.6, 7.9 | 3.1, 3.4, 2.7 |
| 10,000 hosts on 32 idle cores, cheating from round 3, one run | Not run | 29.0. Half were convicted after 10 s, 90% after 18 s and the last after 26.6 s |
| [20,000 hosts on separate machines](twenty-thousand-hosts.md), one run | 54 at c50000f6 | **33.5, a miss.** 199 keys were convicted by 26.0 s, and five rounds committed by 29.6 s. One more conviction then voided them. The gap without any commit was 42.4 s, of which 14 s preceded the first conviction |

## What stands in the way

- **The audits.** In the last slice, the last 14 keys were convicted within two seconds of their first challenge, or by a hint alone. Their auditors had 3 to 10 tasks each. The slice's clients also share saturated cores,
  and hedge thousands of polls after the deadline, which the run on 32 cores did not show.
- **A conviction scans every non-final contribution on every node.** With 20,000 hosts and 100,000 contributions that takes 25 ms on a busy machine, so 200 take 5 s of each process. The kernel takes 15 ms of those with cold caches, and 6 ms
  with warm ones. Inlining its test for settled audits gained nothing (24.8 against 23.9 ms), because it waits for memory. An entry with many verdicts would share the scan, but needs a new command in every verifier.
- **Keeping untouched seals** gains nothing here, because every cheater has a slot in every non-final round, and a later round's result depends on its parent anyway.
- **A wrong guess:** the leader judged all pending headers again after every verdict, and that looked harmless because no profile of a slice showed it. With 20,000 hosts it [stalled the leader](verdicts-stalled-the-leader.md).
  A convicting verdict still does so.
- The first three convictions still cause a derivation each, and each of those wakes the fleet once.
