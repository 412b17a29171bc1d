# Many faults at once: the referee's queue

**Problem.** When 30 of 600 keys start to compute one wrong value within ten rounds, as hosts and as auditors, release 0.3.0 stalls at the history bound.
In `scenarios/incidents/wrong-value.toml` it scored a goodput of 0.64, and finality lagged by up to 34 round lengths. With a referee that was 40% slower, the ledger showed why: 30 disputes and
299 checks of struck work, at six executions per round length. Each conviction strikes one contribution in every round that is not final, and each pending check keeps a round from finality, so the queue feeds itself.

**Roofline.** A faulty key costs one execution for its conviction, and one for each non-final round that a live base rests on: about five while finality keeps up. Thirty keys are 150 to 180 executions, or 17 to 21 round
lengths of that scenario's referee. Ten rounds cannot hide that, so either finality lags, or new rounds wait, or rounds are recomputed. Each round that holds an undetected fake at its deadline also costs the time to its verdict.

## What was built

| Change | Why |
|---|---|
| A `presume` entry | Unchecked struck work taints like a fake, so any amount of it shares one recomputation. The referee proposes it, because only it knows its speed, and a run without a referee then behaves as before |
| Order by influence | Work on which no live base rests came first if it had no pass. It now comes last, and is presumed false for nothing when the queue is long. So do the further disputes of a convicted key |
| Shares | Standby referees repeated the first one's queue 2 s later. Each now starts with its own share |
| One execution for passed work | The header confirms an equal result. The load test paces no worker, so this gains nothing there, and halves the work of a referee with one GPU |
| The last audits | Each conviction voids about one pass in the oldest round, and the next conviction came before its new auditor answered. One run finalized nothing for eight round lengths with an idle referee. The referee now runs those audits, which gives colluders no new draw |
| Probations start after the incident, two per round | Thirteen persistently faulty keys returned during it, and each restarted a round. Returning 29 together cost about three rounds, because the referee needs one execution for each. It checks each one's first contribution at once |
| A pause | At most 0.75 round lengths per new round, while three keys' work holds the oldest round |

The rule was first checked in the executable model, where any unchecked header may be presumed at any time: exhaustive searches of 104,987, 563,621 and 561,101 states, and 400 random walks, found no violation.
A presumption that does not taint violates the lineage invariant after nine entries. A search with three hostile keys was stopped unfinished. `tests/specification` compares the ledger with it.

## Choosing when to presume

The cap that this section chose was [later replaced](referee-bursts.md) by a comparison of costs.

An abstract model (30 keys, three per round; a recomputed round takes 0.9 round lengths; three seeds; not kept) gave lost rounds / longest lag, for c executions per round length:

| Policy | c = 3 | c = 7 | c = 9 | All at once, c = 7 |
|---|---|---|---|---|
| Presume where the saved wait exceeds the recomputation plus its window | 20.3 / 17.5 | 8.6 / 10.6 | 4.4 / 4.5 | 8.2 / 12.3 |
| Cap the queue at 2 round lengths | 20.8 / 13.8 | 7.5 / 6.6 | 4.4 / 4.5 | 9.2 / 12.0 |
| Cap it at 4 | 21.1 / 17.2 | 8.5 / 9.9 | 4.4 / 4.5 | 9.2 / 12.0 |
| **Cap it at 4, and pause** | 21.7 / 16.7 | 6.9 / 5.2 | 4.7 / 4.5 | 9.2 / 12.0 |

Never presuming gave 63 / 72 at c = 3 and 9.7 / 21 at c = 6, with a recomputation of 0.7. Waiting for the convictions to end before presuming was worse than presuming early in nearly every cell.

Real processes, 200 keys of which 30 are faulty, 28 rounds, c = 8.6, one run each on four cores of a loaded machine:

| Policy | Lost rounds | Longest lag |
|---|---|---|
| The cost comparison, which never presumed anything that costs, and no pause | 7.0 | 15 |
| A cap of 3, and the pause | 9.0 | 9.4 |
| **A cap of 4, and the pause** | 8.1 | 10.2 |

So five round lengths of lag cost one round of goodput.

With all 600 keys on those four cores, `wrong-value.toml` scored 0.86 with a lag of 7.2, and 0.81 with 12.8 while the machine was busier. `false-passes.toml` scored 0.77 with 9.0, before probations were spaced.
What remains is the audits' latency: in the traced runs, a round that held an undetected fake restarted up to three times, as its fakes were found over one to two round lengths.

## What failed

- Presuming every unpassed contribution of a convicted key that only restarts the open round. The key had been correct in that round, and the restart cost 0.6 rounds. The presumption now starts at the round of the offence.
- Cutting a long queue to half, for hysteresis. It recomputed five rounds at once, after which the referee was idle.
- Settling a header whose executor had lost a game. The simulator's checker objected: nobody then checked the winner. Such a header taints at once and is still re-executed.
- The early check of a returned key overtook the game in runs with short executions, and its conviction had no fraud proof. It now has the threshold of hints.
- The virtual-time run of a scenario (`experiments/simulated_load.py`) takes two to four times real time. It is useful for separating the protocol's losses from the machine's, not for speed.

**Not built.** A fraud proof against a challenger could convict it without a re-execution, which would save a fifth of the work. But the header would need a new draw, which gives a colluder a second chance for the price of one key.

## Workers, hints and a later pause

On an idle machine `wrong-value.toml` then scored 0.872 with a lag of 11.2. We blamed the audits' latency above, and for that scenario it was wrong. A trace in virtual time with 315 keys showed nearly every conviction before its
round's seal. Most of the 7.15 lost rounds were pauses and presumptions: the referee needs 15 to 18 executions per round, and had 8.

Its workers were idle, because passed work needs no confirmation. They now run checks, which doubles the rate where they have their own cores or GPUs, and gains nothing on one shared GPU. The load test had not paced
the workers at all, so it now does; otherwise the gain would have been unbounded and false.

Virtual time, one seed each, lost rounds / longest lag. The first row had 315 keys, the others 258:

| | `wrong-value.toml` | `false-passes.toml` |
|---|---|---|
| Before | 7.15 / 13.2 | 7.32 / 6.7 |
| Workers | 4.20 / 5.6 | |
| Also hints before the checks of rounds whose window is open | | 6.32 / 6.3 |
| The same without the pause | 2.59 / 7.9 | |
| Hints before all passed checks, without the pause | | 3.76 / 6.1 |

Each such run takes four to eight minutes, so `benchmarks.incidents` was written: the production ledger, planner and referee queue with modelled machines, 300 keys, four or five seeds. Its faulty auditors also send false hints.

| Hints | Pause once the oldest round is late by | Queue | Execution of 0.24 rounds | The same, false passes | Execution of 0.39 |
|---|---|---|---|---|---|
| Idle time only | Never | 4 | 6.85 / 12.3 | | |
| First | Never | 4 | 5.10 / 11.6 | | 12.4 / 17.5 |
| First | -1, as before | 4 | | | 9.0 / 12.4 |
| First | Never | Unlimited | | | 9.4 / 23.1 |
| First | -1 | 8 | 4.54 / 6.3 | | 8.2 / 14.1 |
| Idle time only | 0.5 | 8 | 5.97 / 11.3 | 6.89 / 9.8 | |
| Before checks whose window is open | 0.5 | 8 | 5.62 / 10.8 | 6.78 / 9.1 | |
| First | 0.5 | 8 | 4.35 / 6.8 | 3.50 / 6.3 | 8.9 / 16.1 |
| **First** | **0.5** | **4** | **4.35 / 6.8** | **3.50 / 6.3** | **9.7 / 13.1** |

A true hint needs its execution anyway, and the sooner it runs, the fewer rounds its key has in the queue. So hints are no longer limited to idle time. That exposed a fault: the ledger rejects the verdict on a false hint whose audit has ended,
and the referee repeated that execution until the round was final. At the new priority it stopped the model for good. Such a hint now ends, and suspends its sender.

Six load tests side by side on 32 cores were no use for choosing: five cores saturate with 600 hosts, and the variants ranked differently in each scenario.

With ten cores each, beside another load test, `wrong-value.toml` then scored 0.954 with a lag of 5.8, and `false-passes.toml` 0.927 with 5.5 (one seed each).

**What limits it.** A conviction takes two executions, and each key about four checks. With `slow-referees.toml` (12 executions per round length, six keys at once) that is 15 to 20 round lengths of work in ten rounds, and the last conviction
of a burst comes two round lengths after its first. When all 30 keys start at once, a recomputed round waits for the convictions, the recomputation and a new window, so its lag is at least 11.
Letting a party's signed result confirm a conviction would halve the first cost. It was not built, because P8 rests on the second process.

## The passer of a presumed fake

A presumed fake convicted its passer only if the referee became idle before the round was final, so colluders could shield a passer by overloading it. Holding the round would undo the presumption, and a drawn repeat would fail with a second partner.
The state now keeps the header, its base and its passers for 256 round lengths, and `retire` waits for them; the first version forgot that, and counted rounds, which a complete run lacks. That needs no storage, because aggregators keep abandoned deltas. The limit exists because such a delta can be lost, and the case would then never end.
