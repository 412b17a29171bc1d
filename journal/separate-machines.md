# Faults on separate machines

On one machine, a killed process keeps its page cache and its kernel closes its sockets. Neither holds
when a machine loses power, so the promises were also checked on virtual machines, with TLS, at commit
f90cda0. Servers had 2 cores each, and one 8-core machine ran all clients of a run. Their traffic went
through tunnels that use the machines' own cores, so the times are only indicative.

## Under load

Four runs of `scenarios/separate-machines.toml` ran side by side with `loadtest --attach`: 600 hosts, 400
readers, 130 rounds of 3 s and four cheaters. The only intervention was to start processes.

**Minority runs.** The machines form three groups: 2 + 2 + 1 of five, or one each of three. Each of these
faults hit the three groups in turn, so it met the leader at least once.

| Fault | Length |
|---|---|
| A partition among the servers, while clients reach both sides | 6 s |
| Loss of all that the group sends; later, of all that it receives | 6 s each |
| A freeze once 150 updates of a round are accepted, then power loss that drops unsynced writes | 6 s |
| A step of the wall clock by an hour, forwards or backwards | Undone after 80 s |
| A disk capped at 10 operations and 1 MiB per second | 9 s |
| A full file system | 8 s |

One group, with the leader, was also cut off for 35 s. Near the end, all servers froze during uploads
and lost power together.

**Loss runs.** One machine was destroyed in the first rounds (with three replicas, the leader's). All
others lost power together 68 s and 112 s later. About five minutes after the loss, a new machine started
with empty disks, and later all lost power once more.

| Run | Checked calls | Violations | Fakes finalized | Due slots lost | Round rate | Goodput |
|---|---|---|---|---|---|---|
| Minority, 5 replicas | 693,751 | 0 | 0 | 836 of 70,622 | 0.80 | 0.79 |
| Minority, 3 replicas | 694,138 | 0 | 0 | 1,080 of 70,690 | 0.78 | 0.77 |
| Loss, 5 replicas | 645,445 | 0 | 0 | 1,613 of 70,567 | 0.81 | 0.79 |
| Loss, 3 replicas | 739,065 | 0 | 0 | 2,698 of 70,599 | 0.75 | 0.72 |

Every run finalized all rounds and convicted exactly its cheaters. No node crashed, and in the end each
served the whole ledger or every final update. A clock step caused no election. Rollbacks cost most of the
round rate: 57 s and 70 s in the minority runs. The new machines were ready about 3 s after their start,
and one copied its 82 final rounds in about 45 s.

## What they found

**Clients waited 20 s for dead connections.** While all servers were frozen, each client sent its request
to every one of them. The machines then lost those connections without closing them, and a client keeps
one attempt per node. The servers committed again 4 s after their start, but the clients stayed silent
until their stall timeout. In three of the runs, the next round was sealed with 1, 3 and 6 contributions.
No local test could show this, because the kernel closes a killed process's sockets.

| Option | Verdict |
|---|---|
| A shorter stall timeout | It also aborts requests that an overloaded server would answer |
| A second attempt at the same node | It adds load exactly when a server is slow |
| TCP keepalive probes every 3 s | Chosen. A slow server's kernel answers them, and a rebooted one resets the connection |

Against a loopback server that drops a connection silently (`TCP_REPAIR`), a call now fails after 3.0 s
instead of 20.0 s, three times each. The runs above predate this change.

**Short rounds stay thin after a total outage.** In the loss runs, up to four rounds after such a restart
held only 136 to 338 of about 540 contributions. It was reproduced at commit ebff733 with 600 hosts, 400
readers and three replicas on six cores, by killing every node as a 3 s round opened. Each row is one run.

| Variant | Contributions to that round | Round rate over 7 rounds |
|---|---|---|
| TLS | 218 | 0.75 |
| No TLS | 600 | 0.82 |
| TLS, hedging only after 10 s | 283 | 0.75 |
| TLS, with the seal delayed while the round is underfilled (`experiments/recovery_grace.patch`) | 600 | 0.66 |

The cause is that all clients repeat their TLS handshakes at once: first requests took up to 3.5 s
instead of 0.7 s. Hedging doubles those requests, but is not the cause. On 16 cores, the round was full
with TLS. Delaying the seal gained 0.6 rounds of contributions and cost 1.1 round lengths, so it was not
adopted. In a 90 s round, only an outage in the last seconds has this effect.

**uvloop logs a harmless traceback** (`Fatal error on SSL protocol`) in the load test's client processes,
1 to 128 times per run, about connections that are already closed.

## An overload that sustained itself

The [second independent check](independent-check.md) ran `separate-rollbacks.toml` on three replicas, with
one machine destroyed. Rounds 6 to 23 and 51 to 90 held 11 to 156 of about 500 contributions, although no
new fault hit the last 40. Goodput was 0.15, and no promise was broken.

The history showed a cycle. A slow aggregator makes a host hedge, and the end of the round cancels its
attempts. Each cancellation closed a connection, so the next round began with new TLS handshakes at 4 ms
each. The server also stopped reading a connection once its ClientHello was queued. It therefore missed
that the client had left, computed the handshake anyway, and counted the connection against its limit.

To compare fixes, one of three 2-core machines was frozen around round 4, and the other two aggregators
restarted on one core each, which they shared with a low-priority busy loop. Each variant ran once on each
of four sets of machines, in rotation. About 530 hosts are in time for a round.

| Variant | Mean contributions of rounds 1 to 13 | Round 13 |
|---|---|---|
| Unchanged | 107, 122, 184, 290 | 55, 88, 459, 526 |
| The server keeps reading a queued handshake | 153, 193, 373, 412 | 3, 93, 329, 516 |
| That, and the client drains the response to a cancelled request (chosen) | 284, 289, 350, 360 | 516, 517, 522, 526 |
| Both, and a handshake outlives its call (`experiments/persistent_handshakes.patch`) | 168, 220, 236, 327 | 429, 499, 514, 534 |

The last addition was the first guess, and it is worse. A likely reason is that every queued handshake is
then computed, and lets another late request into the queue. Recovery still takes four to eight rounds of
3 s. With half a core per aggregator, neither the old code nor the variants without draining recovered, in
one run each. Nothing sheds uploads that can no longer make their deadline, so servers need headroom.

The 4 ms later turned out to be [the choice of a curve](outage-recovery.md).

## Following the operations page

A script ran the blocks of `docs/guides/operations.md` on five more machines. It differed from the page in that
rounds took 3 s, files and Python packages were copied in advance, and systemd ran in its own namespaces,
because those machines do not boot with it. A reboot and a change of name were not tried.

The steps were deployment, a rolling restart (2.6 to 2.9 s per machine), rotation of a replica's keys,
SIGKILL of a unit, and replacement of a destroyed machine. One volunteer ran throughout and had its update
accepted in all 213 rounds, and the last certificate verified.

One step failed: `amend keys` adds a root to `ca.pem`, so the readiness check of the re-keyed machine never
passed with the old copy. The page now says to copy that file again.
