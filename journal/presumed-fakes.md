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
