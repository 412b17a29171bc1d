# Faults among 20,000 hosts on separate machines

## Question

Does a recorded run of 20,000 real hosts survive power cuts, partitions, a power cut at the history bound and a repeated rollback, without a violation of the checker or an event-loop stall above 2 s?

One machine cannot answer that: the clients need 32 cores beside the 40 of five servers, and only separate machines lose unsynced writes. The smallest such cluster has five servers, four machines for the hosts, and one for the observers.

## Method

Commit f42af3c7, one run of 114 rounds of 20 s, by a model that had not written the code. The machines and the fleet were those of [the former run](twenty-thousand-hosts.md): five servers with 8 virtual cores in three sites 40 to 80 ms apart,
and 19,996 real clients that host and audit. It took 83 core-hours. Each node's own metric gave its stalls, and py-spy, at ten samples per second, their stacks.

## Result

**No violation, but stalls of up to 20 s.** All 2,442,015 acknowledgements passed the check against the final rounds, which four replicas served alike. No fake became final, only the 204 cheating keys were convicted, and no node exited by itself.
`export` and `replay` of 2,215,553 contributions exited with 0, after 5.7 and 5.4 minutes.

| Fault | Time | Slots lost | Longest stall |
|---|---|---|---|
| The leader's machine loses power silently for 55 s | The commit was 2 s late | 119, [in the next two rounds](polls-at-a-silent-replica.md) | Under 0.8 s |
| The leader's site is cut off from the other servers for 45 s | 4 s late | 9 | Under 0.8 s |
| The hosts are cut off for 60 s | 94 s between two commits | A quarter of five rounds, all on one host machine that other tenants starved | Under 0.8 s |
| 200 convictions in one round | 49 s between two commits | 0 | Under 0.8 s |
| The history bound, with a state of 105 MB; a power cut of all servers there, and one empty disk | Replicas served 40 s after their start | 0 | **3.0 s**, [aggregators](small-relays-over-tls.md) |
| One fake rolls back 16 rounds, and ten are recomputed | 18 to 20 s each, after a first of 26 s | 0 | The same |
| Three fakes in a recomputed round; an aggregator's restart | 41 s between two commits | 0 | 0.9 s at that restart. The metric's five-minute maximum hid the other aggregators' |
| All auditors pause for 225 s, with 140,000 pending audits | The backlog bound held. **Five elections** | 0 | **2.7 s**, referees; **2.3 s**, [the leader](backlog-of-returning-auditors.md) |
| A rolling restart while the referees work off that backlog; two aggregators' restarts overlapped | Replicas were ready after 5 to 7 s, and aggregators after 25 to **159 s** | 323 | **20 s**, [aggregators](restart-during-many-verdicts.md) |
| All hosts restart at once | 45 s between two commits | 2,823 | 2.4 s, an aggregator's TLS |
| All aggregators pause for 6 s | 4 s late | 0 | The pause |

Each linked stall has a fix. **The fixes have not run at this size.**

## Memory

The servers' memory was known to grow over 40 rounds, for an unknown reason. Here are the resident gigabytes of all five servers:

| Round | 4 | 7 | 17 | 83 | 93 | 103 | 113 |
|---|---|---|---|---|---|---|---|
| Replicas; their 20 gateways | 1.9; 6.8 | 2.5; 8.3 | 3.3; 9.6 | 4.3; 9.4 | 4.3; 10.1 | 4.3; 10.3 | 4.3; 10.5 |
| Aggregators; their gateways | 1.9; 2.3 | 2.6; 2.3 | 3.2; 2.6 | 7.5; 4.9 | 7.5; 5.2 | 7.6; 5.2 | 7.6; 5.2 |
| Aggregators' gateways, in processes | 10 | 10 | 10 | 19 | 19 | 19 | 19 |

All nodes restarted between rounds 63 and 70, and no fault followed round 83. In the 30 rounds after it, the nodes' own processes did not grow. The replicas' gateways grew by 7, 2 and 1% per ten rounds, which looks like an approach to a limit, but does not prove one.
The rest came in steps: the non-final rounds fill, load adds gateways that stay, and an aggregator that has restarted with many non-final rounds keeps about twice its former size. What holds that memory was not traced.

## Failed requests

Requests were known to have failed without a fault on busy servers. In nine minutes without a fault, 2.5 million calls succeeded and one failed: an aggregator "has lost contact with the replicas". Hedges that lost were cancelled in 1,707 uploads. That does not reproduce the former failures.

## A smaller comparison that showed nothing

The code before and after the fixes ran the auditors' pause and an aggregator's restart with 4,000 hosts, on one machine that other jobs overloaded. Both sides had elections, some of them before any fault, and no node's own process stalled for over 0.7 s. It neither reproduced the stalls nor confirms the fixes.
