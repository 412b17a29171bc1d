# Coverage of substituted slots

## Problem

Any pass of an executor covered all its earlier work. A substitute that computed its own slots honestly
and faked those of others therefore passed coverage, and a fast one was appointed for many slots of a
round. Three load tests finalized 7, 1 and 4 such fakes. The reverse hole existed too: an honest
substituted slot covered its executor's own fakes, and diluted the draw of its block.

The constraint is audit capacity. After a rollback all recomputed work needs new audits, and at 150 per
round the run must not reach the history bound of 16, or goodput falls below 0.95.

## Options

`experiments/substitute_coverage.py` of commit 4a58692 takes the model of `plan` through one rollback, with 600
hosts, 3 s rounds, the production planner of substitutes and the load test's compute times. Means of three
seeds. "Mixed" has 120 hosts that left and 40 that compute in no time.

| Audits per round, fleet | Rule | Substituted slots | Audited | Most unaudited per key and round | Most non-final rounds | Lag of the next 20 rounds | Lost at the bound, s |
|---|---|---|---|---|---|---|---|
| 150, `goodput.toml` | Shared coverage (before) | 564 | 46 | 2 | 9.0 | 5.9 | 0.1 |
| | Separate coverage (chosen) | 564 | 303 | 1 | 11.7 | 6.3 | 0.1 |
| | Audit every substituted slot | 564 | 564 | 0 | 14.7 | 7.1 | 0.1 |
| 150, mixed | Shared | 953 | 70 | 4 | 8.7 | 5.9 | 0.0 |
| | Separate | 893 | 373 | 1 | 11.7 | 6.4 | 0.1 |
| | Every slot | 893 | 893 | 0 | 15.7 | 8.1 | 3.1 |
| 75, `goodput.toml` | Shared | 1,563 | 110 | 2 | 16 | 14.2 | 21.5 |
| | Separate | 1,563 | 469 | 1 | 16 | 15.5 | 36.4 |
| | Every slot | 1,563 | 1,563 | 0 | 16 | 21.2 | 83.4 |

## Decision

Own and substituted slots are covered separately. A substituted slot needs a pass of it or of a later
substituted slot, under every coverage rule. If a key has several in one round, each needs its own pass.

- **Auditing every slot** is simpler and leaves no fake, but comes within 1.3 rounds of the bound at 150
  audits, passes it with a mixed fleet, and more than doubles the loss at 75. It buys little: a cheater
  who times its fakes still has its own slots.
- **A beacon draw among a key's substituted slots** costs one audit per key too, so we did not model it
  apart. It has the flaw of `block`: a key that starts to cheat midway can have an earlier, honest slot
  drawn. It would stop a substitute from computing only its last slot honestly, but that cheater can do
  the same with its own slots, at the same 5% risk per fake.
- **Auditing all of several slots** costs nothing while the planner spreads the slots, and makes the limit
  of one a ledger rule instead of a heuristic.
- These audits are not steered to auditors with a short queue, which a colluder always has.

The price is about five more rounds of delay per rollback at 75 audits, where the run is at the bound anyway.

## A wrong guess: that slots are spread already

In the first model, slots rarely shared a key. On real processes, a round had about 30 substituted slots
and 10 substitutes, because hosts that compute in no time took one early appointment after another. The
rule then audited nearly every slot. The planner now gives a key one early slot per round, and ranks it
last among the hosts that have filled a slot.

| Mixed fleet, 150 audits | Audited | Most non-final rounds | Re-derivation, s |
|---|---|---|---|
| Before | 640 | 14.7 | 3.4 |
| Spread | 373 | 11.7 | 3.8 |

With the fleet of `goodput.toml` it changes nothing (3.15 s both).

## Real processes

`scenarios/substitutes.toml` cut to 101 hosts, 25 audits per 2 s round, three replicas, one other cheater
and no node faults, on 10 to 12 cores of a busy machine. The substitute uses `corrupt_operation`. Screens
and best-effort audits are off. With them, the old rule finalized no fake in five runs, so those showed nothing.

| Seeds 1 to 4 | Fakes finalized | Median finality lag, s | Goodput |
|---|---|---|---|
| Before | 0, 17, 0, 20 | 8.2, 8.7, 9.1, 9.3 | 0.81, 0.84, 0.83, 0.82 |
| Separate coverage | 0, 0, 0, 0 | 21.5, 22.4, 25.1, 24.0 | 0.81, 0.79, 0.79, 0.76 |
| And spread slots | 0, 0, 0, 0 | 16.4, 13.4, 15.8, 14.3 | 0.71, 0.70, 0.67, 0.69 |

The first two rows ran alternately. The third ran later, beside other benchmarks, so its goodput mixes the
slower substitutes with a busier machine. Twelve rounds with two rollbacks exaggerate both costs.

`scenarios/goodput.toml` cut to 100 hosts, 25 audits, one conviction and no readers or node faults:

| Rounds | Goodput before | After | Longest finality lag before, s | After, s |
|---|---|---|---|---|
| 45, alternately | 0.966, 0.970 | 0.964, 0.952 | 21, 22 | 26, 27 |
| 22, side by side | 0.930, 0.935, 0.946, 0.949, 0.944 | 0.938, 0.945, 0.939, 0.934, 0.948 | 20 to 22 | 27 to 29 |

The 0.952 prompted the second row, whose means are both 0.941. In that row a run's goodput mostly follows
whether its rollback had six or seven rounds.
