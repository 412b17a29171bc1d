# The step in one pass

**Problem.** With 150 million parameters on one core, a commit came 3.6 s after its seal on busy virtual machines, against a limit of 0.65 s. A rollback takes the same steps several times.
The step was half of a result's CPU time, although it needs only one pass over 12 bytes per parameter.

| ns per parameter, on one hyperthread of a shared 2.8 GHz Xeon | Before | After | Limit |
|---|---|---|---|
| Moments, steps, selection and the new weights | 3.7 | 1.7 | 1.1: reading 12 bytes |
| The aggregate digest | 2.0 | 1.7 | 1.4: hashing 8 bytes from the cache |
| The digests of the weights and the moments | 1.5 | 1.5 | 1.4 |

## Design

- **The moments use 64 lanes of int32 and float32, written as LLVM IR.** Numba promotes integers to 64 bits, and each `floor` took two operations. Adding 1.5 × 2^23 rounds in one.
- **A step is estimated in float32, with a bound on its error.** The exact step rounds two terms down to 1/1024 and then to an integer. That differs from the rounded estimate only within 1/2048 of a
  half-integer, plus 2^-21 of the terms' magnitudes. The one step in about a thousand inside that band is computed again in float64. So every step is exact, for every codec.
- **A top_k delta is selected and applied chunk by chunk, in the same kernel.** A block of 131,072 parameters needed 2 MiB for its totals, moments, weights and steps, which exceeds the level-2 cache.
  A part of a stripe is now one call without the interpreter lock, instead of five calls per block.
- **The widened totals are hashed in whole subtrees of BLAKE3,** of 256 KiB. The 32 bytes before the totals had shifted every block.

The old and the new kernel gave the same steps and moments on 262 million random inputs, with 500 combinations of update count, step number, rate and decay on both sides of each limit.
`tests/training/test_optimizer.py` compares them with integer arithmetic, also compiled for a processor without wide vectors or fused products.

## Tried and dropped

| Idea | Result |
|---|---|
| Exact steps only for the candidates of the selection | Not built. It serves one codec, and many steps tie |
| Updating the moments of 1,024 parameters before their steps, with prefetches | Kept, because large moments then get the estimate too. No gain in the whole: 1.8 against 1.7, within the noise. The wrong guess was that the divider limits the loop |
| An approximate reciprocal instead of the division | Not built. Its error differs by processor, and the bound must hold on all |
| Hashing the state right after each chunk's step | Not built. It saves at most 0.3 ns, and delays the delta, which hosts download during the hashes |
| Aligned blocks of 32, 64, 128, 256 and 512 KiB for the totals | 2.57, 2.21, 2.09, 2.06 and 2.10, against 2.45 in the same process |
| Aligned blocks for the weights | 0.87 against 0.89 |
