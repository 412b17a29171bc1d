# A pure schedule for each call

**Problem.** One class decided failover, hedging, backoff and every timeout of a client's call, and also ran its tasks and timer. It had 36 attributes, five of them parallel sets of node names,
and it knew the endpoints of `export`. The ledger follower and an aggregator's group each had their own table of suspect nodes.

**Decision.** `CallSchedule` takes events with their times and returns the next attempt. It has one record per node. `RetryPolicy` says what an error means for an endpoint,
`NodeHealth` is the one table of suspects, and the driver in `session.py` has only tasks and a timer. `retry_until_success` replaces six loops with a constant delay.

| Option | Verdict |
|---|---|
| Give nodes the client's hedged calls too | Rejected. A follower must stay with one replica, and a hedged relay would double the bytes on a link |
| A library such as tenacity | Rejected. It retries one function, and has no hedging, progress or choice of node |
| A policy field on each `Endpoint` | Rejected. It follows from the route for all but two endpoints, and a new object route could forget it |

**Check.** The tests of failover times, hedges and timeouts passed with only renamed calls, and so did 28 simulator seeds.
One behaviour changed on purpose: a download of weights or updates that still moves is no longer requested from a second node, because a full node now [slows it down](link-priorities.md) deliberately.
The cost is that a slow aggregator can delay the last range of such a download; a delta is still hedged.

**Every node silent.** A call kept one attempt per node until its stall timeout, so a volunteer waited up to 20 s after an outage that no keepalive probe reveals: behind a proxy, and in the simulator.
A call that never gives up now repeats its younger attempts in turn, after 3 s or 16 hedge delays, and keeps the oldest. With long rounds or large fleets that is about the stall timeout, so an overloaded server gets no more requests.
Uploads and downloads [followed later](lost-transfers.md). Before, simulated hosts returned 15.1 and 12.1 s after outages of 5 and 8 s; the test now requires under 10 s.
