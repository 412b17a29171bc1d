# Trace model

## Problem

A referee must check one operation from a small witness, while an honest host pays almost nothing
for that possibility. An earlier NumPy prototype took 21.9 ms per contribution without hashing,
22.3 ms with one digest per step and 26.2 ms with one per operation. Hashing one step's outputs
(3.7 MB) takes 0.85 ms, against 1.3 ms for the compiled step, so only step boundaries are committed.

## Options

The first two were rejected on paper and not built.

1. **A hash chain over outputs.** Proving an input needs a second structure, and a step's digest
   depends on every intermediate value, so no fast path can skip them.
2. **Named registers that operations overwrite.** Each program must declare what survives a step,
   and a forgotten register makes the fast and slow paths disagree.
3. **Single assignment with computed liveness** (chosen). The state is the set of values that a later
   operation reads. A step boundary is then an ordinary state, and the first and last states are
   exactly the leaves of `base_digest` and `update_digest`. Whether a program reads weights, and
   which dataset ranges it needs, follow from the graph.

Two parties can agree on a false state, so an agreed digest does not imply a sensible value. The
graph therefore fixes each value's shape, dtype and range, and a state with an ill-typed input
cannot be opened. Otherwise an operand above 2^22 would make a float64 product inexact, and a fraud
proof could verify on one machine and fail on another.

Loading weights is an operation of step 0, not a step: the digest after such a step would be
computable by anyone. Encoding is a step of its own, so that one local step still has a step digest.

The decoder carries one flat parameter vector between steps, not 15 tensors. That adds 16 slicing
and joining operations per step, and replaces 15 hash calls, each a release of the GIL, with one.

## Measurements

Default decoder with 30 local steps, on one core of a busy shared AMD EPYC; medians of 7.

| Quantity | Median | Largest |
|---|---|---|
| Operations per training step | 134 | 135 |
| Entries in an opening | 27 | 41 |
| Witness size | 67 kB | 803 kB |
| `execute_operation`, checks included | 0.13 ms | 0.41 ms |

A full re-execution took 47 to 50 ms, so the worst operation costs 0.9% of it, without the
signatures of the dispute. A `StepTrace` of step 0 took 15 ms.

## Small faults are often absorbed

Flipping the lowest bit of one output element, at each of the 134 operations of a step in turn, left
the whole contribution unchanged in 61 cases, and changed only step digests in 3 more. Such a
planted fault gives no dispute. The harness therefore negates the whole tensor by default, which
changed the update in 134 of 134 cases.
