# The control path of thousands of hosts

## Problem

Audits at acceptance, the checks against wrong values and aiohttp's client arrived together. The
targets were a leader under half a core with 6,000 fully audited hosts, and rounds 4 and 10 times as
fast as Flower's. **None is reached, and rounds remain 1.8 times as long as those of release 0.1.0.**
[Later work](fleet-overload.md) found why the full scenario did not complete.

| CPU seconds per round of `round_overhead --hosts 6000`, medians | Release 0.1.0 | Before this work | Row 7 below |
|---|---|---|---|
| Hosts | 6.9 | 11.9 | 12.6 |
| Replicas | 2.8 | 7.4 | 6.7 |
| Aggregators | 8.1 | 13.8 | 14.3 |

## Each change

Each row adds to the one above; changes that share a row were not timed separately. Each column ran on
three 8-core virtual machines, each with all servers and clients, in different orders. Equal runs differ
by up to 40%, so only the counts of entries and the comparison with the release are well resolved.
The last two columns are `scale.toml` with 2,000 hosts, 6 rounds and no cheater or fault.

| Change | Round of 600, s | Round of 6,000, s | Its entries | Leader, cores | Goodput |
|---|---|---|---|---|---|
| Release 0.1.0 | 0.29, 0.27, 0.36 | 2.86, 3.20, 2.78 | 107, 106, 100 | | |
| 1. Before | 0.56, 0.72, 0.50 | 5.46, 5.74, 5.10 | 465, 445, 455 | 0.66, 0.73, 0.70 | 0.982, 0.973, 0.994 |
| 2. Draws rejudge no pending update; status lists causes only when asked | 0.43, 0.64, 0.65 | 4.93, 5.13, 7.18 | 463, 434, 479 | 0.64, 0.71, 0.74 | 0.965, 0.983, 0.997 |
| 3. Relays, reports and passes spaced by the fleet's size | 0.60, 0.68, 0.70 | 4.67, 6.90 | 325, 442 | 0.75, 0.74, 0.63 | 0.999, 0.991, 0.972 |
| 4. Polls outlast the usual commit; passes hedge later | | | | 0.74, 0.66, 0.73 | 0.967, 0.997, 0.984 |
| 5. Followers serve the participants | 0.54, 0.59, 0.49 | 4.76, 5.55, 5.77 | 334, 357, 355 | 0.72, 0.67, 0.75 | 0.989, 0.998, 0.998 |
| 6. Reports verified in slices; a handover margin by fleet size; fewer audit plans and finality scans | 0.55, 0.48, 0.58 | 5.14, 5.19, 6.57 | 169, 166, 204 | | |
| 7. Short relayed payloads hashed on the event loop; a margin of 40 ms | 0.52, 0.55, 0.62 | 4.66, 6.35, 5.84 | 159, 195, 188 | 0.63, 0.77, 0.69 | 0.999, 1.000, 0.999 |

- **The leader's CPU time did not fall**, although row 5 left it 1% of the requests in a profile of
  2,400 hosts. The wrong guess was that work per host dominates. A leader of only 20 hosts in 2 s rounds
  takes 0.2 cores, so the likely cause is a cost per entry, with batches that shrink whenever time is free.
- A later change therefore spaces acceptances by 1/8 instead of 1/32 of the time to the deadline, and
  draws by 1 ms per 50 hosts. **Its own gain is not measured.**
- **Hashing on the event loop**, alone on top of row 5, took the aggregators of 6,000 hosts from 12.2,
  13.1 and 13.5 to 11.0, 11.6 and 13.5 CPU seconds. Row 7 did not repeat that gain.
- In profiles, the leader's second check of each header's signature took 11% of its event loop with full
  audits and 25% with a sample. Planning audits took 20%, applying entries 14%, hashing the draws' inputs
  5%, and the full lists of presences 5%. The last two still grow with the fleet, not with what changed.

## Failures

- When 6,000 hosts enroll at once, the leader checks both signatures of each again and hands over.
  Thousands of requests fail and are retried, against none in release 0.1.0. Pacing enrollments on the leader
  did not help (2,759 to 8,295 failures against 443 to 6,233) and was removed.
- The one run of the whole `scale.toml` was stopped after 540 s without a report, on a machine whose
  cores waited for their host for 47% of their CPU time.
- Shifting the simulator's seeds exposed a bug: after a refused poll, a volunteer that suspected the
  healthy replicas asked only the one with a wrong value. It now excludes each replica in turn.

## Special cases

One stays only if it gains 5%.

| Special case | With | Without | Decision |
|---|---|---|---|
| Attached deltas: a round of 600 hosts, six runs | 0.54 s (0.47 to 0.62) | 0.59 s (0.57 to 0.73) | Kept |
| The same: median turnaround of 2,000 audited hosts | 0.25, 0.26, 0.25 s | 0.53, 0.43, 0.56 s | |
| The same: a round of 6,000 hosts | 4.66, 6.35, 5.84 s | 5.17, 5.13, 5.69 s | |
| Deferred dispute credentials, as [measured earlier](dispute-game.md) | | 0.19 ms more per game | Deleted |

Without deferred credentials, no outsider can abort a game, and no game is played twice.
