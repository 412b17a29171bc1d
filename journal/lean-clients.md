# A load generator that costs less than the servers

**Problem.** On one machine, the real clients of 6,000 audited hosts took 4,944 µs per contribution and all servers together 4,000 µs. Every benchmark
therefore measured mostly its own generator, and 20,000 hosts did not fit.

**Design.** A lean client is one task with its own key. It polls, executes each slot and audit with the real program, signs, and uploads over the real HTTP API, and its calls
are recorded and checked like any other. It omits what protects a volunteer: hedging, verified weights, the compute engine's threads and aiohttp.

| Question | Choice | Why |
|---|---|---|
| Disputes, challenges, exclusions | The key continues as a real client | A second implementation of rare paths would be wrong unnoticed, and a silent party changes how long a conviction takes |
| Auditors that compute only step digests | No | They would pass a fake with an honest trace. A whole execution of the synthetic program takes 110 µs at 20 KB and 130 µs at 100 KB |
| Connections | Shared by a process, one per request in flight | A real client keeps two per replica, which 20,000 hosts cannot have under a limit of 20,000 descriptors |
| Streams instead of HTTP | Not yet | The servers have none. A prototype's generator cost 273 µs on streams |

## Measurements

Four cores of a machine that other tests kept busy, so all times are about three times those of an idle one. Each is one run.

| Workload | Clients | Clients' CPU | Servers' CPU | Result |
|---|---|---|---|---|
| 1,500 audited hosts, 20 KB, six rounds of 5 s | Real | 72.6 s | 93 s | Goodput 0.928 |
| | Lean, three processes | 26.7 s | 105 s | 0.999 |
| | Lean, one process | 18.7 s | 102 s | 0.998 |
| `round_overhead`, 600 hosts, per round | Real | 0.86 s | 1.97 s | 0.78 s |
| | Lean | 0.31 s | 1.73 s | 0.61 s |
| 20,000 audited hosts, 2 KB, one round of 60 s, with their enrollment | 99.5% lean | 84 s, 1 GB | 307 s | 0.999, no violation |

The servers see nearly the same calls: 45,940 polls, 15,167 batches of passes and 8,799 uploads from the real clients, against 42,309, 16,157 and 8,246.

## Wrong guesses

- The estimate was 4 to 8 times cheaper; it is 2.8 to 3.9 times. A profile put half of the remaining time in the event loop's system calls, and a tenth in the program. A process
  that is idle between requests pays for each wake-up, so a process now takes 50 lean clients for one real one.
- Polls first ended a quarter of a round after the deadline, which gave 56,103 polls where real clients, which back off, send 45,940.
- The first run of 20,000 hosts had 467,000 failed requests, and still reached goodput 0.999. A node gives one address only half of its connections. With 64
  loopback source addresses, only enrollments failed: 20,000 at once take longer than their timeout of 20 s.

**Limits.** Without hedging, a silent node costs a lean client half a round, and at least 2 s. Its own slot always precedes its audits. A figure that is
compared with another system, or that concerns clients, needs real ones.
