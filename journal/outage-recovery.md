# Reconnecting after a total outage

## The problem

After every server restarted, rounds of 3 s stayed underfilled while 600 hosts and 400 readers repeated
their TLS handshakes. Each took about 4 ms of server CPU. [Admission](connection-admission.md),
[draining cancelled requests and a delayed seal](separate-machines.md) all treated that cost as given.

## Where the 4 ms went

The cryptography of a handshake should take about 0.1 ms on this machine (AMD EPYC, OpenSSL 3.0.19), so a
handshake was timed alone, in memory, as CPU time over 200 repetitions:

| Variant | Server | Client |
|---|---|---|
| As before | 2.7 to 3.4 ms | 3.9 to 5.0 ms |
| Resumed with a session ticket | 2.5 to 3.0 ms | 2.7 to 3.3 ms |
| Key exchange limited to X25519 (other cores busy) | 0.36 to 0.38 ms | 1.3 to 1.4 ms |
| Key exchange limited to P-256 (chosen) | 0.28 to 0.29 ms | 0.8 to 0.9 ms |
| P-256 and a ticket | 0.34 ms | 0.5 ms |

The machine's OpenSSL configuration lists P-384 first, before P-521, P-256 and X25519, and this OpenSSL has no
optimized code for it. The earlier figures of 4 ms match, so they probably measured the same thing. With
OpenSSL's own defaults, a server would have been fast, but any client could have selected P-384 or P-521.

| Option | Verdict |
|---|---|
| Session tickets that survive a restart | The first guess. A resumed TLS 1.3 handshake repeats the key exchange, so the server saves little. |
| X25519 | Built first. As fast, and browsers send it first, but a peer need not support it. |
| P-256 | Chosen. TLS 1.3 requires it of every peer, and the certificates use it. Python can name only one curve, so a client that offers another first pays one more round trip. |
| The same limit on OpenSSL 3.5 and later | Rejected: it would exclude the post-quantum hybrid. On 3.6.5, a ClientHello with the defaults took 0.13 ms, against 0.85 ms on 3.0. |

The limit overrides a system's preference for a stronger curve. That loses nothing against forgery, because
the owner's key and the certificates have the strength of P-256.

## Under load

`scenarios/total-outage.toml` kills all seven nodes for 1 s as round 4 opens, and again at the end of round 9.
The nodes were pinned to two cores and the clients to four others. The two variants differ only in the limit,
and ran alternately. About 545 hosts are in time for a round, and 7,634 slots are due.

| Variant | Round 4 | Round 10 | Due slots lost | Round rate | Goodput |
|---|---|---|---|---|---|
| P-384 | 420, 311, 366 | 540, 299, 384 | 133, 483, 413 | 0.72, 0.72, 0.70 | 0.71, 0.67, 0.67 |
| P-256 | 542, 540, 539 | 554, 555, 553 | 0, 0, 1 | 0.77, 0.80, 0.79 | 0.77, 0.80, 0.79 |

With all seven nodes on one core, one run each, the overload sustained itself as it had on separate machines:

| Variant | Contributions of rounds 1 to 14 | Goodput |
|---|---|---|
| P-384 | 22 to 277 in every round, from the first connections on | 0.07 |
| P-256 | 241 in round 4, 103 in round 10, and 538 to 557 in the others | 0.57 |

On two cores that other work also used, the new code lost 0 and 652 slots, and the old 145 and 695.

## The other suspects

The recorded calls of these runs were counted per half second. None of the following was changed.

| Suspect | Observation |
|---|---|
| Backoff | Each host retries about three times a second throughout. |
| Readers ahead of hosts | They make about a third of the attempts during the outage. With cheap handshakes, rounds on two cores are full without a priority. |
| A round that opens too early | Ledger time stands still until a majority of the aggregators reports. They load their kernels first, and serve 0.5 to over 4 s after the replicas. |
| Hedging | It doubles the first polls, deltas and uploads, because the latency samples predate the outage. |

What remains on one core is the round that the outage interrupted or the next. The replicas have no delta to
attach, so every host connects, downloads and uploads within one round.

When one of three machines fails, 200 hosts move to two survivors. At 0.3 ms each, that is 30 ms of CPU per
node, so clients keep no standby connections.
