# Weight decay, the schedule and the default shard count

## Problem

The default run of release 0.1.0 ruined its model after 2,000 to 3,500 honest rounds. Adam moves every
weight by about the learning rate whatever its gradient, so the weights walk outward until the residual
stream saturates. The fixed-point loss hid part of it: the same weights scored up to 20 nats away from the
logged loss in floating point.

Losses below are held-out nats per byte with five hosts and seed 0, averaged over 500 rounds. The texts are
Python 3.11's language reference and its standard library.

## Where to apply the decay

A float copy of the optimizer had shrunk the weights outside the delta, on the assumption that a sparse delta
could not carry a dense decay. That would make a round irreversible, since rounding `w * (1 - d)` loses
bits, and clients and aggregators walk backwards through deltas after every rollback.

The assumption was wrong. As a term of the step, as in AdamW, the decay biases which coordinates top-k
selects and with which sign, and that suffices. A delta stays an invertible addition, and no client changed.
Rate and decay are added with ten extra fraction bits and rounded once; rounded alone, the decay of a
weight of 0.05 at a rate of 2^-12 would be zero. With no decay and the full rate the result equals that of
0.1.0, so one kernel serves both versions.

## What each change gains

Every host reads the whole text here. The loss is that of rounds 2,501 to 3,000.

| Text, codecs | No decay | Weight decay of 0.1 alone |
|---|---|---|
| Reference, int8 | 1.404, diverging by round 5,000 | 1.433 |
| Reference, top-k | 2.552, from a minimum of 1.953 | 1.804 |
| Library, top-k | 2.629, from 2.147 | 2.066 |

With int8, decay alone was levelling off above the old minimum (1.449, 1.438, 1.433), so the default also
lets the rate fall with the inverse square root of the round after round 1,000. That needs no known end.
Neither 0.1 nor 1,000 was tuned further.

| Text, codecs | 0.1.0, 32 shards: minimum | One shard | Both decays too, 20,000 rounds: minimum, largest rise |
|---|---|---|---|
| Reference, int8 | 2.364 | 1.405 | 1.322, 0.007 |
| Reference, top-k | 2.560 | 1.949 | 1.575, 0.007 |
| Library, int8 | 1.839 | 1.646 | 1.472, 0.005 |
| Library, top-k | 2.312 | 2.134 | 1.830, 0.004 |

The first column was a surprise: five hosts read five of 32 slices, and that cost more than the missing decay.
The default is now one shard. The float loss was within 0.00002 of the logged one at all 160 checks.

## A run that has already saturated

A successor of round 4,000 of the old default (library, int8) went from a loss of 2.03 to 1.61 in 4,000 rounds.
Its float loss went from 2.74 to 1.66, so it still saturated somewhere. Owners should continue from an earlier round.

## Amendments

The schedule counts optimizer steps, which the checkpoint already holds. Step n never precedes round n, so an
amendment from the step after the last opened round cannot change a round that exists, in any lineage. Nodes
may therefore use the newest list of amendments for every round. The ledger chooses that step itself: if the
order named it, the order could be rejected for arriving late, and a verifier that does not track rounds could
not tell whether it had applied.
