# How the leader drives rounds

## Problem

The leader turns aggregator reports, polls and time into ledger entries. A round must not wait for a
timer between accept, seal, commit and open; a failover must lose no on-time update and cost under
1.5 s; and a beacon value must never be logged before the seal that it draws for has committed.

## Options

| Option | Verdict |
|---|---|
| Plan on a fixed tick | Not built. Each of three steps would wait half a tick on average. |
| Plan from a speculative state that includes uncommitted entries | Not built. It saves at most one log round trip per step, but applies every entry twice and needs a second rule for the beacon. |
| Plan from applied state, with one plan in flight | Chosen. |

With one plan in flight, the planner needs no record of what it has proposed, reports that arrive
meanwhile form the next batch, and the beacon rule holds by construction. The only look-ahead is
that `Commit` and the next `OpenRound` share a plan. Audit scheduling scans all non-final
contributions, so it runs at most once per millisecond per 100 participants.

The ledger clock adds up the gaps between the leader's own readings, each capped at 200 ms. A paused
process therefore adds at most 200 ms, also when it is the only replica and never loses its quorum.
The price is that ledger time runs slow while the event loop stalls for longer than that.

## Failover

Reports live in the leader's memory. Each names the leadership to which its aggregator has resent
every unaccepted header, and a new leader seals only after a majority of each group has done so. A
deadline then waits a further 400 ms for hosts that were uploading to the dead machine. A complete
round does not wait.

| Measurement | Death to next commit | Updates lost |
|---|---|---|
| Real processes, five replicas, 600 hosts, 4 KB updates, `seal_when_complete`; leader killed as uploads start, 8 kills about 15 s apart | 0.48 to 0.82 s | 0 |
| The same, with kills about 4 s apart | 0.54 to 0.91 s four times, then 1.5, 2.2, 2.4 and 2.6 s | 0 |
| Simulated, 3 s rounds, 10 hosts finishing at 2.5 s; the leader's machine fails at 2.45 s, 20 runs | 0.81 to 0.93 s | 0 |

The real runs shared 32 cores with a load average of 35 to 70. The slow series matches the log's
election backoff, which doubles the timeout after a term shorter than 10 s.

We expected the grace period to save updates in the simulated case. It made no difference: with a
grace of 0 the same 20 runs also lost nothing, because the clock stops during the election and our
client hedges within a quarter of the remaining time. It matters for a host that moves more slowly.
With the leader dying 150 ms before the deadline and a host arriving 300 ms after the election, 100
of 100 runs lost that update without the grace period and none with it. The first version of that
test let the host arrive after 150 ms, and passed without the grace period too.

## Wrong guesses

- We first planned for aggregators to find the leader themselves. Forwarding through any replica is
  less code, and also works when only the link between an aggregator and the leader is cut.
- A read barrier at the receiving replica seemed enough to keep retries out of the log. The first
  simulated run logged all five enrollments twice: hedged copies passed their barriers together.
  The leader now shares one entry between equal commands in flight and checks client commands again.
