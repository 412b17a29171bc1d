# Two work levels

**Problem.** Every key computed the same steps, so the slowest admitted machine set the size for all. With speeds spread over 30:1, 8% of the
fleet's compute became training, and at 10:1, 17%. Full audits allow 48%. An earlier study of the decoder had found that more keys gain nothing at 600 hosts, and
that steps of 1, 4 and 4 by speed class, with equal weight in the sum, take 21 rounds to a loss of 1.90 instead of 30 to 32.

## Does a Llama gain too?

One layer of width 128 (197,000 parameters) on bytes, `balanced` updates and `top_k` deltas of 360 entries. Two thirds of the hosts have four times the steps.
Cells give interpolated rounds, as one level / two levels. The rule was to leave levels out below a gain of 10%.

| Hosts, lower steps | `rate_shift` | Seed | To a loss of 2.5 | 2.4 | 2.3 | 2.2 |
|---|---|---|---|---|---|---|
| 60, 2 | 4 | 0 | 51 / 39 | | | |
| 60, 2 | 5 | 0 | 31 / 32 | 51 / 38 | Over 80 / 49 | |
| 60, 2 | 5 | 1 | 28 / 25 | 44 / 39 | 77 / 53 | |
| **60, 2** | **6, the best of both** | 0 | 30 / 27 | 38 / 32 | **57 / 42** | **73 / 51** |
| 600, 1 | 5 | 0 | 34 / 22 | 59 / 27 | Over 60 / 39 | |
| 600, 1 | 6 | 0 | 36 / 26 | 48 / 32 | 70 / 40 | |

The last row is from `benchmarks.rounds_to_loss`, whose first round has one level, and is not interpolated. The first rounds gain little, and later ones a quarter or more. These are small models early in their training; no run of 1.2 billion parameters has tested it.

## Where a slot's level is

| Option | Result |
|---|---|
| A field of `Slot` | It would change every released encoding |
| The upper hosts of each round in the list of amendments | That list would grow with every round, and every participant holds it |
| A read of two replicas before each execution | No caller changes, but five reads per contribution, or a list per round that grows with the square of the fleet. A final round would also have to store the levels of abandoned slots |
| **One constant item after the round's amendments, for an upper slot** | Chosen. The digest after a header's signature is then one of two values, and tells the level. Passes, challenges, trace claims and fraud proofs already named the training, and did not change |

So a header describes itself, and a wrong level can only be refused. That opened one attack, which the earlier amendments did not have, because the referee took them
from the ledger: an executor signs its true result again under the other digest, the referee executes that level, and the auditors who passed the header are convicted.
The transition therefore accepts no header, challenge or verdict of the other level, and replicas check the same for final rounds.

The host's confirmation by a second replica is not needed for safety. It saves the slot when one replica holds a wrong value.

`named_digest` first had a default in the referee's interface. A call that was added in parallel omitted it within minutes, and would have executed the lower level. It is required there now.

## Who chooses

The leader sees only when a header arrives, which includes the transfers, and four times that would keep a real fleet at the lower level. So the client reports, and the ledger applies a fixed rule. A report is an
entry of its own, because a `Presence` is a released positional record, and reports are rare. The client sends its drop 4% of a round before the deadline of a slot that it is about to miss: after the deadline, the next round
is already open, and would be lost too.

The level is open or closed as a whole. Opening it for a few keys would send some upper audits to keys that need nine rounds for one.

## One allocation of audits, not two

The study had separate weights and positions for each level. One allocation leaves the draws, the cap and their checks unchanged, and costs the fast keys an estimated 17% more work, because they also get the lower audits. The planner
counts in average audits instead. The production planner on a modelled fleet of 300 hosts:

| Spread, slowest lower slot | Levels | Useful share | Finality lag | 99% of first audits end, in rounds after the commit |
|---|---|---|---|---|
| 30:1, 0.68 of a round | 1 | 7.6% | 4.0 | -0.15 |
| | 2 | 21.0% | 4.0 | -0.10 |
| 10:1, 0.68 | 1 | 17.0% | 4.0 | -0.05 |
| 10:1, 0.39 | 2 | 28.1% | 4.1 | 0.00 |
| 10:1, 0.42 | 2 | 29.8% | 4.4 | 0.10 |
| 10:1, 0.45 | 2 | 30.5% | 4.3 | 0.15 |

At 10:1 the lower slot must shrink, or too few keys could audit an upper one. The sizing therefore compares 64 step counts instead of bisecting.

## What it costs in safety

Levels take the idle time from which repeats and spare audits come. `benchmarks.collusion` with the 30 fastest keys colluding, 48 seeds, at 10:1 and 0.42:

| Spare audits go to | Passes of the fastest keys without a second auditor: lower, upper | Fakes finalized per attack |
|---|---|---|
| Keys that finish an upper audit in 0.75 rounds | 34%, 42% | 0.56 |
| **Every key, and the lower slots first to those that would need over 2.5 rounds of idle time for an upper one** | About 6%, 12% | **0.06** |

The first rule looked natural, and left the 40% of slow keys idle. With 1.2 rounds instead of 2.5, 25% of the upper passes had no second auditor. At 30:1 and 0.68, 0.06 fakes became final too.
Those colluders faked lower slots. With upper ones, at the sizes that `init` chooses (0.46 and 0.84), they finalize 0.13 at 10:1 and 0.06 at 30:1.

## On real processes

`benchmarks.useful_share` on an idle machine with 32 cores: 600 hosts, the churn, cheaters and faults of `fleet.toml`, the size that `init` chooses, one run each.

| Spread | Useful share | Goodput | Fakes finalized |
|---|---|---|---|
| 30:1 | 21.7% | 0.988 | 0 of 6 |
| 10:1 | 28.9% | 0.989 | 0 of 6 |

The median finality lag was 4.1 rounds at 30:1, and 5.1 at 10:1, where the auditors are busier. A straggler's delay is the same at both levels. The limit is the cap: 40% of the keys must audit the upper level, so it cannot exceed half a round of the key at that rank. A third level would need 40% of the keys for itself.

`benchmarks.rounds_to_loss --upper-share 0.6667`, with the first round at the lower level: the decoder needs 21 and 22 rounds with seeds 0 and 1. With one level, seed 0 needs 32.

## The time of `plan`

The table's kernels had raised `plan --hosts 600` from 3.7 to 7 s: 2 s to load them, and a fixed cost per array operation in each of 1,360 ticks. A fully audited fleet with short queues is steady after 4 rounds, so 12 now replace 64, and it takes 3.0 s.
A bound on the audits' delay alone accepted auditors that lacked 3% of the capacity, and forecast a rollback depth of 0 instead of 1.5. The delay's growth is checked too.

**Tests.** `tests/{ledger/test_levels,referee/test_work_levels,owner/test_work_levels,training/test_work_levels}.py`, and 30% of the simulator's version 2 seeds.
