# Turns to upload on full links

**Problem.** After [the first work on full links](relays-on-full-links.md), 120 of 180 contributions committed when uploads needed half of five links, and a tenth of what the links could carry at 200%.

**Method.** Real nodes with TLS in network namespaces, CUBIC, drop-tail queues of 100 ms, a group of five, on four cores of a busy machine. Hosts compute for a fifth of a round.
50%: 20 hosts, 800 kB, 20 s rounds, 12.8 Mbit/s. 80%: 32 hosts. 200%: 40 hosts, 200 kB, 5 s rounds, 6.4 Mbit/s. A sampler logged each link twice a second. Each figure is one run.

| Step, each with those above | 50%: longest round | 200%: contributions per round, and longest round |
|---|---|---|
| Before | 22.2 and 28.3 s | 29 in 25.3 s |
| Turns at the measured write rate; the seal waits while most of a group is slow | 23.2 s | 39 to 40 in 19.0 s |
| Small calls do not time out behind relays; smaller fragments on slow links; no hedge of a moving transfer | 23.9 s | 36 to 40 in 19.6 s |
| One connection per saturated peer; turns also at an idle member; deltas start one by one | 20.9 s | 39 to 40 in 17.8 s |

| Whole runs | Committed | Bytes over the necessary ones | Longest round |
|---|---|---|---|
| 50%, without and with a configured rate | 180 of 180, both | 1.16, both | 22.0 s |
| 80%, two runs | Every slot of six rounds: 192 of 288 scheduled, both | About 1.15 | 29.5 and 31.2 s |
| 50% with four stripes | 80 of 80 | 1.16 | 20.0 s |
| 200%, without and with a configured rate | 159 of the 160 slots of four rounds in 80 s, and most of a fifth; the links' nominal capacity is 320 | About 1.25 | 17.8 and 18.0 s |

## Design

| Question | Choice | Why |
|---|---|---|
| Stop reading bodies, or tell the host? | A request without its payload waits for the turn | A host takes an unread body for a dead server, and sends a second copy. The request is also authenticated |
| Always ask first? | Only after a reply with `is_congested` | It costs a round trip and a signature check per stripe. The first congested round is unprotected, and had 25 second copies for 24 updates in one test |
| A fixed number of uploads at once | No: a turn only delays the next one | 5 Mbit/s hosts would idle a 1 Gbit/s link, and a key could hold a turn for ever |
| The signal | The age and the rate of undecided quorum writes | It covers both directions of the links and the disks, and ignores a slow minority |
| The order | A checksum of the base and the key | Every aggregator and stripe agrees without a message. Arrival order differs between them |
| Cut a round off at its deadline | No: it waits, for up to four round lengths | The links idle for the delta and the computation of every round, and cut-off work is lost |
| Pace relays by delay | Not built | They would starve beside any CUBIC flow |

## Wrong guesses

- **An idle member granted every turn at once,** because it had seen no congestion. All waiting hosts moved to it, and its writes took 12 s.
- **Sixteen relay connections per node starved the uploads,** which have a longer round trip. One member's outgoing link then idled for 2 s and had to send alone for 9 s.
- **The duplicates that remained came from small calls.** They waited behind 300 kB in the kernel, timed out, and started adoptions.
- **Any wait for a turn counted as congestion,** so the turns could sustain themselves on a fast link. Now only a queue that lasts does, and fast writes raise the rate of turns.
- **Hosts left a member that had once been slow,** so three of five links sent all deltas at 80%. They now keep one that answered their offer, which did not change the result at 80%.
- **Omitting pings on busy connections** broke nodes whose silence timeouts differ, for 0.5% of a link. Dropped here; [later](aggregator-cpu-time.md) a ping was omitted only within 1.5 s of another frame.

## What limits 80% and 200%

A commit needs three members to hold every update, and nobody can upload before a delta and a computation. So a round takes at least that pause plus the bytes over the usable rate.
Headers and acknowledgements take 6.5% of a link. Consensus, ledger feeds, probes and polls took 50 to 90 kB/s per machine, which is 3% of these links at 80% and 11% at 200%.

| Load | Pause | Transfer | Shortest round | Best possible |
|---|---|---|---|---|
| 80% | 4.5 s | 17.7 s | 22.2 s | 90% of the scheduled contributions |
| 200% | 2.0 s | 12.1 s | 14.1 s | 71% of the links' nominal capacity, at 1.2 times the bytes |

The rest is the tail: the last updates leave one member four times while other links idle. Forwarding by idle members, or exchanging partial sums, would remove it. Neither was built.

A later run of each case, after admission [stopped counting short waits](aggregator-cpu-time.md) as congestion, gave the same results: 180 of 180 at 50%, 192 of 288 at 80%, and 156 of four rounds' 160 slots at 200%.
At 80% the pause took about 10 s instead of 4.5 s. Only the three members that had derived the delta served it, while they also finished their relays to the other two.
Those two could fetch and serve the delta first. That was not built.

The second copies of the first overloaded round have [their own entry](second-copies-on-full-links.md).
