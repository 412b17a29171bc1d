# Bursts of faulty keys with slow referees

**Problem.** `scenarios/incidents/slow-referees.toml` scored 0.79, against a target of 0.88, which allows 8.2 lost round lengths. Five bursts of six keys fake and challenge falsely. Two referees finish 12 executions per round length.

**Method.** `experiments/simulated_load.py` with a log of each ledger entry, audit of a fake and referee's execution. The full scenario takes about 15 s of CPU time per round length, so options were compared with 160 instead of 570 honest keys.
That fleet is shorter of auditors. Two seeds of one variant differ by up to six lost rounds, so single rows show only large effects.

## Where the time went

Round lengths, for each key's first fake: median / 90% / last. "Before" is 9ba0aeea with 190 keys, three seeds. "After" has all 600 keys, three seeds, and includes the faster first audits that were built at the same time.

| Phase | Before | After | Limit | Why the last were last |
|---|---|---|---|---|
| Acceptance, relative to the deadline | -0.58 / -0.36 / -0.28 | -0.57 / -0.43 / -0.34 | | Slow hosts |
| Waiting for an auditor's device | 0.03 / 0.33 / 0.74 | 0.03 / 0.26 / 0.56 | 0 | The auditor is offline, or computes its own slot |
| From the audit's start to its hint | 0.30 / 0.69 / 1.63 | 0.27 / 0.49 / 0.97 | 0.23 | Each restart gives the auditor's own slot the device again |
| From the hint to the conviction | 0.80 / 1.32 / 2.04 | 0.41 / 0.70 / 1.43 | 0.3 by a game, 0.67 by the referee | Before, the referee's queue |
| From the deadline to the next round's last opening | 2.97 / 6.53 / 7.85 | 0.75 / 1.18 / 1.45 | About 0.3 | Before, recomputations for presumed work. Now the burst's last key, and the leader's pause |

Re-summing and reopening take 0.06 to 0.1, so the servers were not the cause.

**Roofline.** A key costs three or four executions for its disputes, and one check for each round that is not final. One run had 258 checks, and the referees completed 340 executions in a time that allows 366.
The referees therefore need about 28 round lengths for an incident that lasts 10 rounds. Either finality lags, or new rounds wait, or rounds are recomputed.

## Changes

| Change | What the trace showed |
|---|---|
| [A hint that can convict nobody ends](endless-hint.md) | It was executed without end |
| [Games start from the signed step digests](games-from-signed-traces.md) | 19 of 30 keys are now convicted by a game, which needs no lane |
| One case per suspected key comes first, and hints precede the challenges of convicted keys | A key's fake and its false challenge took both lanes, while the next key waited |
| A referee skips the cases that their owner is running, and helps from the end of the owner's queue | Both ran the same cases whenever a class was short |
| A standby starts once more headers are contested than there are lanes, also before it knows its speed | It slept through the first two thirds of a round of the first burst |
| Slots are admitted by their number of bases | With three checks per round, the fourth needed other weights, and a worker stood idle |
| A free worker takes the most urgent check | It took the oldest request, often of a later round |
| A case chooses between one and two executions at its turn | Its challenger had been convicted during the wait |
| The challenger's result confirms a verdict that changes nothing but the finding | The check of a game's winner took two executions |
| That check ranks with its round | It came last, and held its round behind the checks of all later ones |
| No job starts for work that is about to be presumed | Its cancellation ends a real worker process |
| Rounds are recomputed only if the queue would delay the run for longer | A queue of four round lengths had three or four sealed rounds recomputed, several times, and the next burst struck them again |

Lost round lengths / longest lag of finality, with 190 keys. The rows are cumulative.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| 9ba0aeea | 11.2 / 15.3 | 13.5 / 20.4 | 18.1 / 21.9 |
| The end of hints, and one case per key | 11.8 / 17.0 | 16.3 / 19.0 | |
| The other changes and the leader's hold of seals in a burst, without presumptions for the queue and without the leader's pause | 8.0 / 22.2 | 9.2 / 22.6 | 9.1 / 21.4 |
| **The comparison of costs, the pause, and the order for workers** | **7.5 / 18.4** | **5.6 / 17.7** | |
| The pause only from nine non-final rounds on | 8.3 / 16.2 | | |

The changes of the third row were not timed one by one. The first burst of seed 1 lost 0.76 before the faster games and 0.27 with them.

**Result.** With all 600 keys and the faster first audits, three seeds lose 6.1, 6.2 and 6.7 round lengths until the referees catch up, which is a goodput of 0.90 to 0.91 over 60 rounds. Finality lags 17.9, 19.3 and 17.1.
Real processes on five cores, which saturate in the bursts, scored 0.867 and 0.829 with lags of 17.3 and 22.5.

**Cost.** The former rule bought a shorter lag with recomputed rounds. With 190 keys, one seed, 9ba0aeea against all changes:

| | Before | After |
|---|---|---|
| `at-once.toml` | 7.0 / 13.5 | 2.5 / 15.7 |
| `wrong-value.toml` | 7.3 / 14.5 | 5.0 / 11.4 |
| `false-passes.toml` | 6.4 / 9.0 | 5.2 / 12.9 |

The other scenarios, in virtual time, as goodput at 9ba0aeea and after all changes (one seed unless stated):

| Scenario | Before | After |
|---|---|---|
| `convictions/duty-a15-c2`, `-c10` | 0.859, 0.536 | 0.866, 0.549 |
| `convictions/false-challenger-120`, `-fast-auditors` | 0.929, 1.000 | 0.960, 1.000 |
| `convictions/rollback-tail`, `stale-substitute` | 0.999, 1.000 | 0.999, 1.000 |
| `uplinks/late-cheater`, three seeds | 0.953, 0.947, 0.943 | 0.928, 0.927, 0.960 |

In the two worse seeds of the last row, the referee took its usual 0.18 round lengths, and the first hint came 0.75 to 0.8 after the acceptance.
After further changes of the audits' placement, those seeds scored 0.916 and 0.969, so one late auditor decides that scenario's figure.

## What failed

- **Removing the pause.** We took it for pure loss. Without it the first 23 rounds lost only 5.1 and 5.6, but each burst added six checks to more rounds, and the run then waited 3.0 and 3.6 at the history bound.
- **The last audits after all checks,** because auditors usually overtake the referee there. The oldest round then missed the gap between two bursts, and got six more checks.
- **Deferring every second case of a key.** A later false challenge displaced the half-executed hint at the same key's fake, whose verdict then came after the next seal.

## Not built

| Option | Why not |
|---|---|
| A party's signed result replaces the worker for a conviction | It would halve the cost of a dispute. But one wrong value in the referee, if a faulty party signed the same result, would convict the honest one |
| A fraud proof alone convicts a challenger | It needs a new rule of the ledger. The last key of a burst is usually one that has not challenged yet |
| Presuming a convicted key's work once an auditor has hinted at it | It saves one execution's time in some bursts, but lets a false hint restart a round |
| Auditors, or two standing passes, clear struck work | That would remove three quarters of the referees' work and most of the lag. But colluders' passes could then leave a fake's influence in final rounds |

**What stands in the way of a lag of 10** is that last row: 200 to 260 checks at 12 per round length.

The load test paces a worker outside its permit, so an urgent confirmation there does not wait for a busy worker. A real one can wait for up to one execution.

**Tests.** `tests/referee/test_bursts.py`.
