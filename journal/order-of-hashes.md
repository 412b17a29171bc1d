# The order of a process's hashes

**Problem.** A commit needs two of a stripe's three results, but all members hashed their stripes in the same order. So the commit waited until the second fastest member had finished all of its stripes.

**Design.** In each round, a stripe has a majority of members that hash it first. The other members hash it only on a thread that nothing else needs. The roles rotate by round and by stripe.
All steps still precede the hashes, because hosts download a delta meanwhile. A group with a missing member takes as long as before.

Calculated time to the commit of eight groups, relative to one member's time for all stripes, with hashes at 65% of it and log-normal speeds:

| Stripes per core | Equal speeds | Spread of 15% | Spread of 30% |
|---|---|---|---|
| Any, in the same order | 1 | 1.15 | 1.32 |
| 2 | 1 | 1.09 | 1.22 |
| 3 | 0.78 | 0.99 | 1.16 |
| 4 | 0.84 | 1.02 | 1.18 |

That table is an upper bound of the gain, because one hash of a spare stripe can start before the others are queued. A test in virtual time shows it for three stripes. It was not measured on real processes.
