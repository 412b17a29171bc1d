# Where replicas spend their time with a large fleet

## Problem

The whole of `scenarios/scale.toml` had not run since gateways and the table of contributions were added. One run on 32 idle cores scored 0.969 (target: 0.97), without a violation. It lost 0.28 and
0.79 round lengths to its convictions, and 0.18 to the [leader's death](faster-failover.md). A run whose machine waited for its host for 28% of its time had reached only round 31 of 40 after 330 s.

| Process | µs per contribution | Largest parts, from a run with a timer on each task |
|---|---|---|
| The followers' gateways | 1,281 | Polls 33%, passes 27%, the event loop outside tasks 22%, following the ledger 11% |
| Aggregators; their gateways | 1,091; 519 | |
| The leader | 405 | Plans 23%, entries 12%, presences 10%, consensus 14% |
| Followers | 359 | Entries 22% |
| The leader's gateways | 302 | Following the ledger 27% |
| The referee | 73 | |
| All | 4,030 | The target is 1,000, and the roofline 320 |

A contribution causes 2.3 polls and 1.4 requests with passes. Each costs a gateway 210 or 310 µs in its task and 90 outside, of which a signature takes 65. Thirteen processes
each apply the ledger, for 38 µs per contribution. No function has more than 9% of a gateway. The target thus needs fewer requests or a native HTTP path, and neither was built.

## Changes

| Change | Measured by itself |
|---|---|
| The applier pauses after 20 ms of work. A batch could hold `Finalize`, a state check and several large entries | Its longest step with 20,000 keys was 275 and 295 ms on idle cores. It is now 123 and 138 ms on a machine with three runnable threads per core, in another run |
| Status shares its scans of the fleet across entries | 11.8 to 0.5 ms per status after an entry, with 20,000 keys. Relayed reads had taken a fifth of a core on each replica in a launch |
| Presence reports follow the batching interval, state checks the round length, and an idle process samples its stalls at 125 ms | Together, five replicas with 600 hosts, 12 aggregators and 90 s rounds: 29.8, 34.8 and 29.4 core-seconds per round before, and 27.5, 32.3 and 27.7 after, side by side. They were not timed one by one |
| Equal enrollments share one attempt, also without gateways | One signature check for 20 attempts. Not timed under load |
| An `Accept` in a round without substitutes wakes nobody, so its headers are not scanned | The scan took 2.6 µs per contribution in each of nine processes |

## What limits the rest

- **The leader's longest stall** is now a plan with its draw check: 167 ms on idle cores with 20,000 keys. Two thirds of the longest plans choose idle work. The check must see the state of the plan, so no entry may
  be applied between the two. A state check of 42 MB takes about 100 ms, and `Finalize` with its records 80 ms.
- **Full collections** take 44 ms on that leader. While 20,000 keys enroll at once, the waiting requests make that 0.3 to 0.8 s on the loaded machine. The leader kept its term in both such runs.
- **Status in a launch** has a p99 of 2.0 s because of one event: 4,000 readers' first requests. All gateways and all readers' processes were then busy with TLS handshakes, and 3,450 hedges nearly doubled those.
  Outside the surge and the failover, the median is 20 ms.
- **A replica's fixed cost** is 200 wake-ups a second on a follower and 540 on the leader, at 250 µs each. Heartbeats, read barriers and commit notices are 67 calls a second.

## Wrong guesses

- The state check's second hash looked wasteful, but takes 14 ms. The copy and the encoding are the cost.
- A cap on the draws of a plan would not bound the stall: the longest plans take 70 to 85 ms even with 500 contributions each.
- `replay` seemed to use 655 s of CPU for 20,000 keys. That sum covered all ended child processes, and four cores replay the same export in 57 s. Three quarters of a replay are signature checks.
