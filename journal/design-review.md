# Reading the whole source for design

## Problem

The packages were written in parallel. All of src/ was read for layering, repeated logic, dead code
and naming. A clone detector and vulture were run as well.

## Changes

| Finding | Change |
|---|---|
| Nodes imported task scopes from `client`. The clock had two functions, and a timed wait three copies | `concurrency.py`. Clients now read whole milliseconds |
| Payload sizes were derived in several modules, as was the size of a weight | `training/layout.py`, `WEIGHT_BYTES` |
| The tested `apply_delta` was not the one that clients ran | One function |
| Copies of the warm-up round, an LRU cache, the majority, the oldest round, the endpoint list and the mebibyte | One of each |
| Packages of up to 30 modules had no starting point | A map in each docstring |
| Nothing kept node roles apart, or the leader's heuristics out of the transition | Two import contracts |
| A slow download retained a whole stripe | See [client limits](client-limits.md) |

Subpackages were rejected for the replica and the aggregator: their groups share one `Stripe` or `Applier`,
so directories would lengthen imports without adding a boundary.

The tools found almost none of this. The clone detector's 60 best pairs were record declarations, imports and
argument lists, and vulture listed callbacks, commands and serialized fields.

## Left as it is

- The history checker repeats ledger rules on purpose, and the NumPy operations repeat the kernels.
- `ReadIndexBatcher` resembles `Batcher`, but returns a value and retries for its remaining waiters.
- Three ranged downloads differ in purpose: parallel and resumable, streamed to a file, and from one peer.
- `RecordLog` and the weights cache keep their own few lines of LRU order, since both also remove or scan keys.
- Three benchmarks compute a percentile in one line each. benchmarks/flower_round.py has 474 lines, and
  imports nothing of this project.
