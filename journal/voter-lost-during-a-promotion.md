# One failure during a promotion stopped the run

## Problem

An independent test on real processes, by a model that had not written the code, stopped one of three voters when the order of `servers promote` committed.
Three replicas ran with the whole log, but status said "2 of 4 replicas are active", and nothing committed until `declare-lost`.

## Cause

`Add` raises the majority from two to three at once. The new voter counted only once its `Rejoin` was committed, which needed all three earlier voters.

## Fix

`Add` carries the learner's nonce and serves as its `Rejoin`. That alone does not suffice, because the process is active only after `Add` has committed, and that commit has the same problem.

So the process that the latest `Add` names counts before it is active, if the number of voters is then even. With 2m voters, the rest of such a quorum are m active earlier voters.
They are a majority of the earlier 2m - 1, and meet every quorum of m + 1. Safety therefore rests on nothing that the new process may have forgotten.

For an odd number, the same rule would be unsafe. From four voters to five, the quorums {A, B, new} and {C, D, new} meet only in the new replica, which can have voted and lost its disk.
It is not needed there, because the majority stays three.

The randomized test of voter changes had no unsafe or stalled run in 200 new seeds with three first voters, and in 200 with four. Stored `Add` entries without a nonce act as before.

**Tests.** `voter_dies_during_addition.txt` and `leader_dies_during_addition.txt` in `tests/consensus/transcripts/`.
