# The leader's stalls with 6,000 hosts

## Problem

`python -m benchmarks.round_overhead --hosts 6000` had failed requests and elections without any fault. A profiler that sampled the stack by CPU time, and grouped the
samples by iteration of the event loop, showed iterations of up to 370 ms against an election timeout of 250 ms. The longest was four scans of all non-final passes, of 60 to
85 ms each: two by the planner and two by the reveal gate, which also decoded the whole state (83 ms).

The roofline of a stall is one pass over the data that a step needs. A scan of one field of 48,000 rows in a column takes about 2 ms, so the scans on objects are 30 times above it.

## Changes

Each row adds to those above it. The runs alternated on four cores of a loaded machine, with `--parameters 2000 --rounds 3 --lean-rate 1`. A stall is in CPU time, without full collections.

| Change | Failed requests, three runs | Longest stall, ms |
|---|---|---|
| None | 23, 1,779, 596 | 563, 320, 366 |
| The timeouts follow the host count, also with `seal_when_complete` or short rounds | 0, 0, 0 | 281, 283, 220 |
| The gate evaluates the state when it is hashed, and decodes nothing | 0, 0, 0 | 320, 277, 285 |
| The scan for dropped covering passes runs only when passes block finality | 120, 0, 0 | 205, 235, 200 |

The timeouts remove the failures by themselves. The gate's change alone shows no gain in the longest stall. The 120 failures came while tests shared the four cores; their cause was not traced.

On 32 idle cores with the default options, three alternating runs, before and after all of these and the two below:

| | Failed requests | Elections after the first | Longest stall, s | Median round, s |
|---|---|---|---|---|
| Before | 38, 0, 2 | Not reported | Not reported | 4.45, 3.88, 3.60 |
| After | 0, 0, 0 | 0, 0, 0 | 0.27, 0.27, 0.18 | 3.59, 3.79, 3.38 |

- **Duplicates' auditors** were removed from several lists as long as the fleet at each draw. A set of taken auditors lowered the planning of 20,000 fully audited hosts from
  90 to 103 µs per contribution to 81 to 89, and the longest plan from 305 to 392 ms to 261 to 316 (three runs each, in one process).
- **Full collections** take 120 to 340 ms. They now start at random times, so that replicas do not pause together. They are no shorter, and the gain was not measured.

## What failed

Reusing the blocker `passes` for 1 ms per 12 participants should have halved the remaining scans. It changed nothing: the planner still spent 4.9 s of a run in
`iterate_coverage_targets`, and stalled for 280 ms. The guess that the scan for dropped passes was that cost was wrong. It also delayed finality in three tests, and was dropped.

## What remains

The target of 0.1 s is not met. These each take 60 to 160 ms with 6,000 hosts, and several can fall into one iteration: the coverage scan, the finality check,
applying `Finalize`, and hashing the state. All walk the contributions as objects, and need a table of columns.

## One check of each header

The leader verified every reported header again, because a value could change after the aggregator's check. The aggregator now reports a digest of that check's
inputs: the header, the key and the run id. The leader computes its own, and verifies the signature only if they differ. A wrong value on either side thus still leads to a real check.

| CPU per header, three alternating runs of 6,000 headers in one process | Before | After |
|---|---|---|
| Leader | 93 to 95 µs | 11 to 12 µs |
| Aggregator | | 3 µs more |

In whole rounds of 2,000 hosts on four loaded cores, the replicas used 1.17 to 1.36 s per round before and 1.17 to 1.40 s after. The expected 0.16 s did not show there, and no run on an idle machine
has measured it by itself.
