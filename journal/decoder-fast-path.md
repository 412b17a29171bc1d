# The decoder's fast path

## Problem

Rollback, audits and `replay --reexecute` are bound by the cost of one contribution. The operations
in plain NumPy take 33 to 70 ms, with about 1,100 page faults. An earlier prototype took 21.9 ms
with raised malloc thresholds, 35.4 ms without them, and 14.9 ms with Numba.

All figures here are from a shared 32-core AMD EPYC (Zen 5) guest with other work running, where
the same code varies by up to 2x.

## Roofline

A contribution has 138 million multiply-adds. The product kernel on operands in the L1 cache reaches
43 billion per second, so products need 3.2 ms. Hashing 1.7 MB at 6.9 GB/s adds 0.25 ms.

## Options

| Option | Result |
|---|---|
| OpenBLAS for the products | It selects its Haswell kernel here: 17 to 19 billion multiply-adds per second, a floor of 7.5 ms. Forced to SkylakeX it reaches 39. Numba can call it only through SciPy, one more large dependency. |
| A hand-written compiled step | Not built. It would be a second definition of the model, and any difference convicts an honest host. |
| 16-bit integer dot products | Not built. Operands have 23 bits, so a product takes four limb products, which cancels the fourfold width. |
| **A compiled interpreter over the model's instruction list** | Chosen. The model is defined once, and each kernel is compared with its reference separately. |

The product kernel is an 8 x 16 tile of LLVM vector IR on packed float64 panels. With packing,
rounding and saturation it reaches 35 billion multiply-adds per second on the model's linear layers.
Values live as int32 in a reused 1.7 MB arena, so a contribution has about one page fault or none.

| Part of one step, best time | µs |
|---|---|
| Linear layers | 913 |
| Attention products | 140 |
| Softmax and its gradient | 83 |
| Norms and their gradients | 77 |
| Everything else | 116 |
| The whole step in one call | 1,302 |

The parts, each timed with a hot cache, add up to the whole, so a smaller arena would gain nothing.

Three runs of `benchmarks.contribution`, each alternating the two paths five times, gave medians of
9.9, 7.2 and 9.9 ms against 57.6, 44.7 and 60.7 ms: 5.8x to 6.2x. The NumPy path includes the type
and range check of each output. The best single time on a quiet machine was 5.8 ms, 1.7x the
roofline. Compiled for AVX2, the median was 11.8 ms against NumPy's 36.4. Compiled for baseline
x86-64 it was 62 ms (best 32) against 34, so it gains nothing there. All three gave the same digests.

## Threads

The first version made one kernel call per step and did not scale: 8 threads reached about 190
contributions per second, where 8 processes reached 620.

- Wrong guess: pooled workspaces migrate between cores' caches. Thread-local workspaces gave 160 to
  193 per second against the pool's 167 to 189, so the pool stayed.
- The cause was the GIL. A contribution made 19 voluntary context switches, and one handoff between
  threads takes 100 µs in this guest.

Running up to 8 steps in one kernel call, and saturating weights inside it instead of in two NumPy
calls, left 11 switches. The two changes were measured only together. Three alternating runs, in
contributions per second:

| Threads | One call per step | One call per contribution |
|---|---|---|
| 1 | 70, 84, 89 | 100, 71, 88 |
| 2 | 146, 154, 157 | 157, 186, 212 |
| 4 | 231, 279, 260 | 336, 323, 314 |
| 8 | 184, 197, 210 | 379, 483, 370 |

Hashing and encoding still release the GIL. Beyond about four threads, use processes.

## Compilation

The decoder's kernels compile in 11 s, and all kernels with every codec in 43 s on a busy machine;
with a filled cache the same command takes 2.6 s. `make install` therefore compiles once. Numba
invalidates a cached function only when its own file changes: after an edit of `matmul.py`, its caller
in `kernels.py` still loaded from the cache. A cache file's name therefore has a hash of the kernel's
dependencies; see [library-review.md](library-review.md).

## Norm cap

A local step moves each tensor by a root mean square of 32, so four steps move it by at most 128,
but single chunks move more. Over 240 honest updates in 30 rounds, the chunks' root mean square had
a median of 60, a 99th percentile of 124 and a maximum of 155. The default cap, 64 per local step,
would have clipped none.
