# The table of contributions, and its compiled rules

## Problem

Every node applied each contribution as Python objects, and the leader planned and checked its draws on them. The profile was flat, so tuning had ended
([conviction-stall.md](conviction-stall.md)). Whatever walked a round stalled the event loop in proportion to the fleet. Gateways multiply the cost of following the ledger.

The floor for applying a contribution is about 4 µs: decoding its header, its 1.5 draws and its 1.5 passes, and one BLAKE3 digest. A prototype without convictions, disputes and sampling, which
parsed the entry's bytes itself, reached that.

## Decision

| Question | Answer | Rejected |
|---|---|---|
| What is compiled? | Every rule that runs per contribution, once. Rare paths call the same kernels with one row | A fast path beside the plain rules: each rule twice |
| How does other code read? | Through views with the attributes of the old objects | Porting about 60 readers at once |
| Layout | Records, one per contribution, so that a rule reads `contribution.phase` | One array per column: 40 arrays to unbox at each call |
| Sets with an order | A sequence number per row in a separate array. Listing a set scans 8 bytes per row | Linked lists: one wrong link is an endless loop in native code |
| Assignments and queues | A segment of a shared array per owner, moved when it doubles, and compacted at each finalization | Eight slots per row: the rules have no bound |
| Headers | Their canonical bytes, in one block per entry | Objects, or one `bytes` each (first version): a state check then copied 27 MB twice |
| Input of the kernels | Columns from msgspec's decoded entry | Parsing bytes in the kernels. Listeners need the decoded entry anyway, and a second parser would fix every record's layout |
| Version 1 runs | The same table. Their planner filters on columns, and then uses views | A second state |
| Hashed inputs of draws | Unchanged. Followers cache the pool's encoding per version, and the leader encodes it for each plan | A cheaper digest, which needs a revision: 16% of planning |

The pool, the convictions and the pardons stay dictionaries, because stored digests cover their order. The kernels read copies in the participants' columns. A wrong copy in the leader would
give a draw that followers accept and replay refuses, so `DrawGenerator` compares the copies with the dictionaries before it draws.

## Measurements

A modelled, fully audited fleet of 20,000 hosts with 40 plans per round, as in `python -m benchmarks.audit_planning --hosts 20000`. Thread CPU time without garbage collection, three alternating runs, on a shared
machine with three times as many runnable threads as cores. The first version with the table logged the same 20,962 entries as the old planner, byte for byte.

| µs per contribution | Objects | Table |
|---|---|---|
| `Accept` | 11.8 to 13.5 | 9.4 to 10.9 |
| `DrawAudits` | 32.5 to 37.4 | 5.7 to 6.7 |
| `RecordPasses` | 26.5 to 30.5 | 3.9 to 4.6 |
| The whole transition, without enrollments | 77 to 88 | 22 to 26 |
| Planning | 111 to 128 | 33 to 38 |
| The draw check | 39 to 45 | 17 to 19 |

| Longest call, ms | Objects | Table |
|---|---|---|
| A conviction | 301 to 336 | 13 to 18 |
| A plan | 408 to 603 | 92 to 112 |
| `OpenRound` | 79 to 84 | 35 to 38 |
| `Finalize` | 90 to 117 | 42 to 53 |
| Encoding the state | 224 to 236 | 87 to 100 |
| Decoding it | 195 to 249 | 80 to 95 |

Later steps, each by itself in single runs at 20,000 hosts: the shares in a kernel took `OpenRound` from 70 to 36 ms. Hashing the table in place takes 33 ms, against about 90 with a copy. Skipping settled rows took a
conviction from 37 to 12 ms. Planning a 5% sample of 6,000 hosts costs 87 µs, against 395 on another day.

### On real processes

`scenarios/scale.toml` with 20,000 hosts, 99% of them lean clients, 2 KB updates, eight rounds of 25 s and one conviction, once, on that machine. Goodput was 0.951, with no election and 42 lost slots. The servers used 5,500 µs of CPU per contribution: the leader 510, the followers 440, all gateways 2,640, the
aggregators 1,790 and the referee 110. `replay` of its 147,000 updates took 20 s with eight threads, and the export with the shutdown 40 s.

The leader's event loop, sampled for 110 s:

| Share of its busy time | Work |
|---|---|
| 15% | Sending frames to followers, gateways and aggregators |
| 14% | Presence reports, which repeat every online key |
| 10% | Planning audits |
| 7% | Aggregators' reports |
| 6% | Checking its own entries |
| 6% | The transition |
| 4% | Planning substitutes |

The longest iterations were `Finalize` with its history records, the state check, and a plan with idle work and its draw check, in that order. They took 0.3 to 0.7 s of wall time there. No run on idle cores has measured them.

`python -m benchmarks.endurance --hosts 12 --restarts 1` ran 10,043 rounds with 80 faults, once, on four shared cores. From round 1,000 to round 10,000, the replica that never restarted grew from 262 to 281 MB, and
its aggregator from 277 to 285 MB. A replica's restart took 1.9 to 2.6 s of CPU, with no trend. The export took 116 s, and `replay` 90 s.

## What it costs

| | Before | After |
|---|---|---|
| Start of a process that applies entries, CPU | Imports only | 0.9 s more with Numba's cache, 15 s more without |
| Its memory at the start | 62 MB | 185 MB |
| State of 20,000 hosts and six rounds | 28 MB | 38 MB |
| Ten simulator seeds, whose entries hold a few items, CPU | 58 s | 64 s, under a sampling profiler |
| A modelled version 1 run of 2,000 hosts, µs per contribution with the model | 155 | 257, and 780 on views alone |
| `plan --hosts 600`, fully audited; sampled, CPU in single runs | 3.7 s; 15 s | 7.4 s; 13 s |
| A field of a view, or its header | An attribute | 0.2 µs, or 2 µs |

Skipping Numba's refresh of its target context saved 0.3 s and 36 MB in a trial, but needs its private interface. Loading cached machine code without Numba would remove most of both costs, and was not built.
`tests.mutation` cannot mutate a compiled rule. The oracle's comparison, with draws and passes that no leader would log, takes its place.

## Wrong guesses and failures

- **Views were assumed to be used only on rare paths.** In the first run of 6,000 hosts, the referee spent 54% of a core in one loop over all pending audits, and listing rounds took 0.6 s at 20,000 keys. Both now use columns.
- **The audit planner was assumed to be the leader's worst stall after a conviction.** It was the substitutes' planner: 160 to 280 ms for each plan while 20,000 slots were recomputed, and 25 to 40 ms on arrays, with
  the same appointments. Each poll also scanned all appointments.
- **One flipped bit in a length made a node allocate gigabytes.** 45 wrong-value seeds on the table missed it. A test that flips a high bit in every column found it at once.
- **`replay` ran a whole span again for each verdict about a final contribution,** which final audits have made common. An export with 587 of them had not finished after 5 minutes. With the claims grouped by span, it takes 14 s.
- **Two threads of replay raced** to the first call of a kernel, and one failed with "compilation disabled".
- Numba cannot type `:=` on the call of another kernel.

## What stands in the way

- **A conviction still scans all non-final rows,** at about 80 ns each. The released rules rebuild every key's coverage then, and that also drops the coverage of abandoned work. Time in proportion to one key's work needs another rule.
- **`Accept` is half of the transition.** Its admission rule and its header digest run in Python, because aggregators judge single uploads with the same function.
- **Planning** builds the entry's objects, encodes the pool and derives its shares for each version. The kernels are about a tenth of it.
- **The servers' CPU is no longer mainly the ledger's.** In a profile of 6,000 hosts, the transition was 12% of a busy gateway and 8% of an aggregator. Half of that gateway was HTTP requests.
