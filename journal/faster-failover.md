# Replacing a dead leader sooner

## Problem

In `scenarios/scale.toml`, the loss of the leader's machine cost 0.9 s, or 0.18 round lengths, and the run missed its goodput target by a quarter of that. Ledger time stands still
without a leader, so all of the delay reaches the schedule. Most of it was the election timeout, 500 to 800 ms with 6,000 hosts, although the kernel refused calls to the dead process at once.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout | It follows the leader's [stalls](leader-stalls.md), and had been raised because of them |
| A parked call to the leader, whose reset starts the campaign | Half a heartbeat interval sooner than the chosen one, by estimate. It needs another endpoint, and any reset connection would start a pre-vote |
| Campaign as soon as a probe is refused | The other followers still count the leader as alive and refuse the pre-vote. The [tie rule](pre-vote-ties.md) then makes both wait for a whole timeout. Reasoned, not built |
| **After one missed heartbeat, probe. If that fails at once, grant pre-votes, and campaign at the next tick** | Chosen. A later heartbeat undoes it, and safety depends on no timer |

A probe that merely takes long changes nothing, so a stalled leader has as much time as before. A lost machine or a partition refuses nothing, and still takes the election timeout.

## Measurements

Milliseconds from the kill to the next commit, in the log's simulator with default settings, over 100 seeds each: median, and the longest.

| Replicas | Round trip | Before | After |
|---|---|---|---|
| 3 | 2 ms | 283, 403 | 104, 153 |
| 5 | 2 ms | 263, 349 | 99, 129 |
| 3 | 100 ms | 850, 1,028 | 674, 773 |
| 5 | 100 ms | 846, 1,004 | 664, 738 |

## A leader that stalls

Followers cannot tell a stalled event loop from a paused or lost machine. Heartbeats from a thread would keep the term of a leader that does no work, and would need a second
timeout to end it. The stall would then cost at least as much as the election that it avoids. It was not built.
