# Gateway processes

## Problem

One event loop per replica did TLS, HTTP, polls, the verification of passes and consensus. A follower spent about 690 µs on each audited
contribution, so 20,000 hosts in 5 s rounds needed almost three cores of it, and a burst of clients delayed heartbeats. In a profile of 2,000 hosts with
one gateway, two thirds of a follower's time went to the gateway: 1,588 of 2,377 samples.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who accepts | The replica, which passes descriptors to the gateway with the fewest connections | A shared listener gives the backlog to whichever process starts first. `SO_REUSEPORT` resets a dead process's queue, hides a port conflict, and leaves the replica no way to serve while no gateway runs |
| What a gateway holds | The whole ledger state, copied from the replica's latest state check | Pushing duties to it leaves the per-host work in the replica. A fork would copy the keys |
| How it knows that it may answer | Each poll waits for a call to the replica that starts after the poll arrives. One call serves all polls of 20 ms | A lease needs no call, but two gateways could answer with indexes 100 and then 98, and a node must never go back. A stalled replica would also fail requests, where it used to delay them |
| Reads | Relayed. Equal reads of 20 ms share one call, whatever their `min_log_index` | Serving them locally needs the history's caches in every gateway |
| The channel | The peer protocol on a loopback port, with keys drawn for it | A second framing on a Unix socket was 70 lines for the same cost |
| Before the state has arrived | The gateway relays polls too | Otherwise a restarted replica takes the whole storm of handshakes |

Only the replica refuses a request. A gateway whose copy lags asks it and waits, so a slow gateway costs time and no errors.

## Result

`scale.toml` for 11 rounds without cheaters or faults, 6,000 real clients, on 32 idle cores. **One run each**, without the history checker:

| | No gateway | Two per replica |
|---|---|---|
| Goodput | 0.996 | 0.999 |
| Turnaround, p50 and p99, s | 0.45, 1.05 | 0.25, 0.58 |
| A follower's own process, cores | 0.76 | 0.20 |
| The leader's | 0.50 | 0.42 |
| Longest stall of a replica, s | 0.22 | 0.10 |
| CPU per contribution: replicas and gateways; aggregators; all, µs | 1,913; 1,556; 3,543 | 2,493; 1,516; 4,082 |
| Servers' memory, GB | 2.6 | 4.1 |

Gateways buy latency and headroom with CPU time: an idle one of the leader costs 0.15 cores for following the ledger. **The target of 1,000 µs is far off**, against a roofline of 320.
The followers' gateways take 1,438 µs for about 4.2 HTTP requests, so a persistent stream is the next step there. The aggregators' 1,516 µs are in one event loop each.

## A launch

`scenarios/launch.toml` with 95% lean clients misses its targets of 0.96 and 1 s. It has not been run on an earlier release.

| Run, one each | Goodput | Status p99, s |
|---|---|---|
| Full size on a shared machine, before enrollments were batched; the wipe came 25 s late | 0.73 | 7.7 |
| Full size on 32 cores that waited for their host for 15% of their time; before repeated enrollments were filtered | 0.62 | 2.6 |
| A sixth of the size on four shared cores, one gateway | 0.99 | 2.6 |

The loss is therefore one of capacity. **Its cause was not traced.** The likely one: 5,700 uploads arrive within about a second, and at 0.5 ms each need 2.9 s of each aggregator's
event loop, with 3 s left in the round. After the wipe two aggregators take them, with new handshakes and a repair.

The slow status reads at a sixth of the size were the readers' first ones. With OpenSSL 3.0, a new connection costs the server 1.45 ms and the client 3.5 ms. 4,000 at once thus
need 1.9 s of three gateways, and 1.4 s of each process of 400 readers. A gateway takes over a second to start, so only gateways that idle beforehand could absorb them.
The p99 was 2.6 s with 400, 600 and 4,000 readers alike, so the load generator's processes probably set it, not the servers.

At a tenth of the size, with two gateways per replica and the history checker, `launches/one-wave.toml` gave 0.98 and `launches/five-machines.toml` 0.93, without a violation.

## What went wrong

- **Enrollments collapsed twice.** With 24 at a time, a loaded cluster enrolled 20 to 110 keys a second, so they now reach the leader in batches. Then 20,000 hosts had a goodput
  of 0.10, with all three replicas at a full core and only 1,750 hosts contributing. Clients repeat an enrollment after 2.5 s, which is 8,000 requests a second, and the
  replicas answered only attempts that had been abandoned. Gateways now join equal attempts, and answer those of enrolled keys. That run has not been repeated, but 9,000 hosts
  on four busy cores show the same: 40 s after the last enrollment, a replica still served 1,000 repeats a second and its gateway 60 polls. With the filter, the repeats
  ended within 10 s at the replica, and the gateway served 1,800 polls a second. A replica without gateways has no such filter.
- **Sizing by connections.** One gateway per 2,000 connections started seven per replica in a launch, because readers keep idle connections. On a machine with
  three times more runnable processes than cores, they starved their replicas, each start cost 3 s of CPU, and a round took 42 s. A gateway is now added for load
  only while each present one uses 60% of a core, which a starved one never does. They also run at a lower priority, whose gain was not measured.
- **More processes made more entries.** Each replica logged its own passes: 19 of 38 entries a second with 2,000 hosts, and every entry wakes every process.
  Gateways, replicas and the leader now merge them in three stages, timed by the ledger's clock, which all of them share.
- **A shedding leader's gateways** followed 30 batches a second for no client. Without polls, one now fetches every 400 ms.
- **The simulator** first killed a gateway without resetting its connections, as no kernel does. Hosts then waited out their timeouts, and a bound on progress failed.

## Reads

The relayed reads were the larger danger. CPU milliseconds per read with 20,000 hosts, from `python -m benchmarks.read_costs`, one run each on a loaded machine:

| Read | With a view per contribution | With columns |
|---|---|---|
| One host's slots, over 12 rounds | 719 | 9 |
| The latest rounds | 605 | 7 |
| The head round with its headers | 290 | 36 |
| A page of its slots | 119 | 5 |
| A final round with its headers | 66 | 52 |
| Status | 37 | 12 |
| A page of a final round's slots | 17 | 0.9 |
| The first proof of a round | 320 | 211, in slices |

A run of 10,000 rounds of 8 hosts needed no change: every read took at most 3.3 ms. A whole round with its headers still stalls the replica for as long as it takes to encode 4 MB.
