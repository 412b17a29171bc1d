# Spares against duplicates

**Problem.** Thirty colluders that show a medium speed finalized 0.79 fakes per attack, against a target of 0.2 ([before](required-repeats.md)).

**Method.** `benchmarks.collusion` needs 30 s of CPU time per attack, so the options were compared in 14 to 30 quiet rounds of its model. **V** is the chance that one fake becomes final while all 30 keys remain,
with a standard error of about 0.002. **Loss** is the mean time from a round's deadline to the verdict on a fake, in round lengths. The colluders take 0.27 rounds for an audit unless stated.

**Roofline.** Each failed attempt costs one key, so an attack is worth about 15 to 20 times V. If a share u of the contributions has one execution, and N keys run first audits, no order of the spares gets V below 29 u / N, plus about 0.004 for
second auditors that are partners too. With the speeds of `fleet.toml`, N is 390, and the fleet finishes 1.88 executions per contribution, 94% of its capacity. Duplicates took 0.29 of them, and a colluder decides whether its audit gets one.
That left u = 0.4 and V = 0.034. Every order that was tried gave 0.033 to 0.038, so the order was not the cause. Only the duplicates' time can lower V.

## The trade-off

| Duplicates | Their number per contribution | V | Loss | Loss of a fake at 0.9 of its round |
|---|---|---|---|---|
| First, as before | 0.29 | 0.035 | 0.11 | 0.48 |
| If they gain 0.25 rounds | 0.26 | 0.034 | 0.12 | 0.51 |
| If they gain 0.5 | 0.07 | 0.019 | 0.24 | 0.69 |
| If they gain 0.8 | 0.02 | 0.015 | 0.30 | 0.72 |
| **Only while the spares keep up** | **0.00** | **0.014** | **0.33** | **0.74** |

A fake that is caught costs 0.22 round lengths more. The production nodes and clients, in virtual time, with `fleet.toml`'s six cheaters moved into 40 rounds, lost 1.65 round lengths instead of 0.81 (one seed each).
A final fake cannot be undone and a delay can, so safety got the time. Fleets with speeds of 10:1 or 30:1 have time for both, and their figures did not change.

## What failed

| Attempt | Result |
|---|---|
| Choose a duplicate's auditor at random among the available ones, and skip the spare | Only 20 fast keys are available at the median, so 30 idle colluders get most. V = 0.042 |
| Draw it secretly from all keys, busy or not | It delays other first audits, which then ask for duplicates, and most are withdrawn unfinished. V = 0.041 to 0.059, at a loss of 0.18 to 0.34 |
| The same, only if the drawn key has no queue | V = 0.025 at a loss of 0.22: worse than the threshold above |
| Give a slow key only the spares that it can finish | 0.02 more spares, and no gain in V |
| Fewer raised repeats, or one spare per key and round | No gain |
| Spares first once six keys and 1% of the fleet have offended (commit 8b317920) | It costs `fleet.toml` nothing, but only because that has five cheaters. The first six attempts are a third of an attack's value |
| Spares first after a proved false pass | An estimated 0.5 fakes. It does nothing against the attack that succeeds at its first partner |

Not built: the referee as the duplicate, which needs no spare. Its 10 to 30 executions per round would recover an estimated 0.02 to 0.05 of the loss, at the price of a referee that is never idle and of convictions without fraud proofs.

## Three attacks that the benchmark does not play

Each was added to the model in a script that was not kept. The figures are the share of a colluder's passes that no honest key repeats; 0.2 is the share without the attack.

| Attack | Before | Fix | After |
|---|---|---|---|
| All partners become idle when one of them passes, and so get its spare | 0.48 | A spare is due at a secret time within one round length | 0.21 |
| The partner holds its pass for 2.8 round lengths, which leaves no time for a spare | 0.58 without duplicates | That time counts from the draw | 0.19 to 0.25, for holds of 0.3 to 3.6 |
| Keys stall, so that the leader takes the fleet for overloaded and drops the raised repeats | Two keys of 20 sufficed | It counts late keys as well as late audits | Over a tenth of the keys are needed |

The second attack was our own making: duplicates had covered it, and the benchmark's colluders answer on time, so its figure would have hidden the hole.
The secret time let the fastest colluders take more of each other's spares (V = 0.025 instead of 0.017), until the slowest idle key got the first choice. Counting from the draw costs about 0.002.

## Result

The slower colluders finalized 0.32 fakes per attack over 200 new seeds (0.37 after the first 120), and the fastest 0.205, so the target is **missed**.

**Wrong guess.** From V we expected 0.23 fakes for the slower colluders. They submit last, when fewer spares finish (0.17 of such contributions have one execution, against 0.14), they track the unused positions, and the fleet loses their capacity as they are convicted.

**What limits it.** Without any duplicate, u is still 0.15, and a second auditor is a partner in 4% of the cases. A lower figure needs less work per host, or fewer colluders per auditor.
