# First audits before repeats

## Problem

With [every pass repeated](every-pass-repeated.md), `fleet.toml` has almost no idle time. First audits queued behind old repeats and on slow keys, and duplicates nearly stopped. The production nodes and clients in virtual time, without
the two faults of the leader, scored 0.932 at full size. Real processes did not fit ten cores, where 42 rounds took 234 s.

**The limit.** From the scenario's own draws, a round has 550 contributions and needs 1,100 audits. Its keys have time for 1,205, with a straggler's executions cut at four round lengths, and for 1,070 if offline keys do nothing.
So the audits allow the full pace, and the limit stays 0.993. But only about 100 executions per round are left for duplicates, replacements and every idle moment.

| Conviction, in round lengths after the opening of the fake's round | Accepted | Verdict | Next new round is late by |
|---|---|---|---|
| Host of 0.2 | 0.37 | 0.82 | 0 |
| Host of 0.3; its auditor's challenge came after 1.13 | 0.59 | 1.78 | 0.8 |
| Host of 0.45 | | 1.41 | 0.5 |
| Host of 0.65; two rounds were recomputed, in 1.55 each | | 3.02 | 3.2 |
| Host of 0.92; one round was recomputed, in 1.4 | | 2.89 | 2.3 |

The draw took 0.01, the verdict followed a challenge by 0.06, and summing again took 0.05. The rest was the wait for the first audit: 0.72 at the median, 2.39 at 90% and 5.63 at 99%, with devices that computed for 95% of the time.

## Method

A run in virtual time takes 28 minutes. So the options ran in `owner/forecast/simulation.py` with the load test's speeds, stragglers and absences: 594 hosts, 40 to 60 rounds, one seed, no fakes (script not kept).
**Loss** is the mean over all slots of the round lengths from the deadline to 0.2 after the first answer. Equal variants differ by about 0.02. **Lag** is the median time from a deadline to finality.

| Variant | Duplicates per round | Loss | Lag | Pace |
|---|---|---|---|---|
| Before | 72 | 1.03 | 10.9 | 1 |
| No duplicates | 0 | 0.81 | 9.0 | 1 |
| Also: repeats wait for first audits for ten rounds | 0 | 0.47 | 13.0 | 1 |
| Also: repeats have their own weights | 0 | 0.33 | 12.6 | 0.96 to 0.99 |
| Those two, with every duplicate that gains 0.12, and the skipping of late hosts | 123 | 0.07 | 9.5 | 0.95 |
| **Chosen: all rules below** | 79 | 0.19 | 9.0 | 1 |

| Rule | Measured by itself, among the rules and constants of that moment |
|---|---|
| Repeats have their own weights, in a command of revision 3. First audits go to the keys that end them first | Loss 0.47 to 0.33 |
| A repeat precedes first audits only among the last 12% of an old round. With a fixed age instead, an overloaded fleet would be back where it was | 20% slower: loss 2.38 to 0.59, with the other rules |
| The last 4% of an old round time out despite congestion, and are drawn like first audits | Lag 9.7 to 8.0, and 15.1 to 9.0 at 99% |
| A host whose own slot is overdue is logged as offline | Loss 0.26 to 0.19, and half the lapses |
| A busy key's duplicate must gain 0.15 more for each round of pending audits | Pace 0.95 to 1, for a loss of 0.07 to 0.19 |
| Repeats may take four fifths of the added audits if that repeats every pass. At 95%, the spares never kept up, which stopped the duplicates | Virtual time, 150 hosts: 4 duplicates to 22, loss 0.51 to 0.32 |
| Keys with old repeats run duplicates | The same: loss 0.36 to 0.33, two seeds |
| An audit with slow steps is planned by its own step time | The same: lost slots 0.42% to 0.38%, two seeds, within the noise |
| The next audit loads its inputs while one runs | Only a test: with loads of 0.2 s and executions of 0.3 s, passes come under 0.35 s apart |

## What failed

| Attempt | Result |
|---|---|
| Deferring audits that only a duplicate has passed, like repeats | They reach `backlog_bound`: pace 0.92 to 0.98 |
| New weights for repeats five times per round | Loss 0.18 instead of 0.19, lag 7.7 instead of 7.8 |
| Fewer first audits for a key with many repeats; a stronger feedback from the queues | No gain; the stronger one raised the loss to 0.23 |
| No first audits for the two slowest classes | No gain, because the next class then queues |
| Always duplicating the audit of an absent key | 30 more duplicates, and the same loss |

Not built: drawing the repeat early in place of a duplicate, which would waste nothing. A colluder could then see the second auditor before it passes, and choose the weights by being late.

## Colluders

**A wrong guess.** The chance that both auditors are partners had not risen (0.0145 against 0.0173 per update), so the first version was taken for safe. `benchmarks.collusion --slowdown 1.2` then finalized 8 fakes in 82 attacks, against 4 in 200 before.
The sum of both draws' chances over an attack was equal, 0.114 against 0.110. But the benchmark's colluders attract duplicates and pass them, which convicts them and voids their passes of other fakes. They got 4.6 per attack instead of 13.6.
The earlier figure thus relies on a mistake of the attacker. One that refuses duplicates should expect about 0.1 from that code too.

Two changes followed. A key without any audit runs every duplicate that gains 0.12, since it costs nothing. And no key gets more repeats than the 85th percentile, which also hinders colluders that refuse duplicates.
The sum of the chances fell to 0.059, in five attacks. The benchmark then finalized 2 fakes in 80 attacks (0.025, with a standard error of 0.02), at a pace of 0.61.
That cannot be told from the earlier 0.02, and does not show that it is at most that: the other 120 seeds were not run.

## Result

The production nodes and clients in virtual time, with a quarter of the honest hosts, all six cheaters, 100 rounds and no faults of the leader. "After" also has other changes of that day to the referee and to rollbacks.

| Seeds 0, 1, 2 | Before | After |
|---|---|---|
| Goodput | 0.946, 0.970, 0.903 | 0.981, 0.980, 0.974 |
| Loss | 1.04, 0.94, 1.02 | 0.33, 0.30, 0.33 |
| First answer at the median, 90% and 99%; seed 0 | 0.79, 2.72, 6.13 | 0.42, 1.10, 2.22 |
| Lag | 7.1, 6.8, 6.7 | 11.0, 9.7, 10.6 |
| Verdict for the hosts of 0.2, 0.3, 0.45, 0.65 and 0.92; seed 1 | 1.19, 1.16, 0.99, 2.22, 1.45 | 1.16, 0.94, 0.92, 1.14, 2.24 |

In `uplinks/late-cheater.toml` without its cheater, the loss is 0.24, 0.21 and 0.24 with the weights for repeats, and 0.28, 0.25 and 0.29 without.

Fleets that lack capacity, in the model with 300 hosts and 70 rounds, with only the first five rules. Their pace includes a longer queue at the end, so it is no gain.

| Fleet | Pace | Loss | Lag |
|---|---|---|---|
| 20% slower | 0.88 to 0.91 | 2.38 to 0.59 | 13 to 17 |
| `two-speeds` | 0.82 to 0.82 | 0.98 to 0.61 | 13 to 18 |
| `busy` | 0.49 to 0.50 | 8.7 to 2.7 | 20 to 32 |

**Cost.** The finality of `fleet.toml` lags three to four rounds more, because duplicates take their time from the repeats. A fleet that lacks capacity waits at `history_bound` instead of `backlog_bound`.
Both keep more rounds on disk, and a conviction sums more of them again.

**The target of 0.98 is missed on real processes.** One run of real processes on 32 cores, before the last two changes, scored 0.924. Its cores waited 1,562 s for their host, in 6,455 s of CPU time, and stalls outside any conviction cost about two rounds.

| Conviction on real processes | Accepted | Challenge | Verdict | Summed again, and reopened | Late by |
|---|---|---|---|---|---|
| Host of 0.2 | | | 1.17 | 1.27 | 0.36 |
| Host of 0.3 | 0.45 | 1.09 | 1.12 | 1.28 | 0.29 |
| Host of 0.45 | | | 1.29 | 1.40 | 0.41 |
| Host of 0.65 | 0.68 | 1.26 | 1.46 | 1.81 | 1.37, with a stall |
| Host of 0.92; one round was recomputed | | | 2.01 | 3.38 | 2.73, with a stall |

The first answer came after 0.47, 1.14 and 2.34 round lengths at the median, 90% and 99%.

**What stands in the way.** A secret draw gives a fast key four or five first audits within 0.2 round lengths now and then. Only duplicates repair that, and the fleet has time for about 80 per round.
In virtual time with 150 hosts, 70% more duplicates lowered the loss only from 0.33 to 0.28, and raised the lag from 9 to 11. In the model, a fleet that is 10% faster has a loss of 0.05 and a lag of 5.6, and one that is 30% faster 0.003 and 4.0.

**Tests.** `tests/audits/test_repeat_weights.py`. In its busy fleet, 90% of the first answers come within 1.2 round lengths, and took 3.55 before.
