# Convictions among 20,000 hosts on separate machines

## Question

With 20,000 real clients in rounds of 20 s, release 0.4.0 took 51 to 139 s to recompute one round, whose slowest hosts need 17 s. After 200 convictions in one round, nothing committed for 54 s.
Do the changes since then bring these to 22 s and 30 s, with every acknowledged update final?

One machine cannot answer that. Those clients, with their own TLS connections, signatures and audits, need 32 cores beside the 40 of the five servers, and lean clients do not recompute.
The smallest cluster for a comparison is the former one: five servers, four machines for the hosts, and one for the observers.

## Method

Commit 045a4a20, one run of 28 rounds. Five servers with 8 cores (AMD EPYC, virtual) were in three sites 40 to 80 ms apart, with five replicas, five aggregators and three referees. Four machines with 8 cores,
spread over those sites, ran 19,798 real clients that host and audit, with the five speeds of `fleet.toml`. The model had 1,280 parameters, and every policy was the default. A contribution got about 1.3 passes.
Other tenants took 4 to 6% of the servers' busy time, and 6 to 19% of the host machines'. The former run lost up to half of its cycles at times, so part of the gain may be the machines'.

| Round | Incident |
|---|---|
| 9 | 200 keys start to compute one wrong value |
| 17 | One key fakes while the referees are paused for 42 s, so that round 18 trains on the fake |
| 23 | One key fakes while all audits are paused for 63 s, so that rounds 24 to 26 train on it |

## Results

| | Release 0.4.0 | Now | Limit | Target |
|---|---|---|---|---|
| Recomputing 19,798 slots, from the opening to the commit | 51 to 139 s | 19.5, 21.2, 17.9 and 18.3 s | 17 s, the slowest host | 22 s |
| The first of those rounds, from its verdict | | 21.7 and 24.0 s | | |
| 200 convictions: from the first to the next commit; to the next new round that stayed open | | 28.3 s; 33.5 s | | 30 s: **missed** by the second |
| The time without a commit around them, which includes 14 s of the round before the first | 54 s | 42.4 s, against 20 s in a healthy round | | 30 s: **missed** |
| Slots lost to them | About 1,200 | 1 | 0 | |
| Elections; the longest stall of a replica or aggregator | 3 during the recomputations; 7 s or more | 0; 0.69 s | | |

The former run's 54 s is a time without a commit, so 42.4 s is the figure to compare with it. The schedule lost 27.5 s.

Each of 594,544 acknowledgements passed the check against the final rounds. All five replicas served the same 28 rounds, no fake became final, and no node exited.
**One stall of 88 s** followed the last incident, and [has a fix](verdicts-stalled-the-leader.md) that has not run at this size.

## Where the time goes

Seconds from the opening. Half and 90% are medians of the four host machines.

| Phase ends | Healthy round 8: half | 90% | Last | Recomputed round 18 | 90% | Last | Recomputed round 24 | 90% | Last |
|---|---|---|---|---|---|---|---|---|---|
| The host has computed and signed | 9.5 | 14.5 | 17.5 | 8.7 | 14.2 | 19.0 | 9.1 | 15.0 | 20.3 |
| Its header is accepted | 10.3 | 15.3 | 17.7 | 9.5 | 14.6 | 19.4 | 10.1 | 15.5 | 20.6 |
| The commit | | | 20.0 | | | 19.5 | | | 21.2 |

A healthy round commits 0.35 s after its seal. The last hosts are the slowest devices. In the first recomputed round, hosts have their weights after 1.6 to 2.7 s instead of 0.5 s, because the base was
summed again. That is the gap to the limit: the later rounds of the same rollback took 17.9 and 18.3 s. Summing the earlier rounds again adds 2.2 and 2.8 s before the first opening.

| Cores in use | Healthy | 200 convictions | Recomputed round 18 |
|---|---|---|---|
| The leader; its four gateways | 0.49; 0.17 | 0.71; 0.60 | 0.63; 0.19 |
| A follower; its four gateways | 0.21 to 0.28; 0.6 to 0.8 | 0.38 to 0.54; 1.0 to 1.5 | 0.21 to 0.28; 0.6 to 0.8 |
| An aggregator; its two gateways | 0.27 to 0.37; 0.14 to 0.20 | 0.36 to 0.47; under 0.1 | 0.35 to 0.50; 0.17 to 0.26 |
| A referee | 0.1 to 0.2 | 0.35 to 0.47 | 0.1 |

No server process was saturated, so the servers mostly waited for hosts and auditors. No replica or aggregator exceeded 1.1 GB.

## What stands in the way of 30 s

| Seconds after the first conviction | Event |
|---|---|
| 6 | Round 9 is sealed at its deadline |
| 8; 16; 26 | 67, 154 and 199 keys are convicted |
| 28.1 to 29.7 | After 2 s without a conviction, five rounds are sealed and summed again, and round 10 opens |
| 29.7 | The last key is convicted, which abandons them again |
| 31.6 to 33.5 | The second pass |

The verdicts set the time, and the servers' work is 1.6 s per pass. The fakes arrive over 17 s, and each is found only when an auditor, who also has a slot to compute, has repeated it. The
last ones take 14 to 17 s for that. One straggler cost 3.8 s. A longer quiet period would have saved one pass here, and would lengthen every other burst.

## Not measured

The pace in rounds of 5 s did not run on these machines. With all lean clients on one 8-core machine and TLS, its six processes were saturated and held 17 GB, and round 1 had not opened after 190 s. The cause was not traced.
The [pace on one machine](pace-of-twenty-thousand-hosts.md) has its own entry.
