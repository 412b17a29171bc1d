# Moments in float32

**Problem.** On one core, a result for 150 million parameters took 2.0 s after the seal, and a rollback computes four. The optimizer's kernel was the largest
part, at 3.7 of 9.6 ns per parameter. An earlier kernel in 32-bit integers had been slower than float64 ([step in place](step-in-place.md)).

**Design.** Only the moments and the square root move to float32, in which they are exact below 2^22. The step's quotient and the weight decay stay in float64, so
no learning rate or weight needs a check. Each group of 256 parameters takes the narrow path if its totals and packed moments are below the limits.

| Kernel, ns per parameter on a hyperthread of a busy Xeon, best of nine | AVX-512 | Compiled for AVX2 |
|---|---|---|
| float64 | 4.3 | 6.6 |
| Narrow groups of 1,024, with the inner kernels vectorized by themselves | 3.9 | |
| Also 512-bit vectors in each inner kernel | 3.3 | 3.8 |
| The same, with values too large for any group | 4.9 against 4.4 | 7.1 against 6.9 |

In a second comparison, of medians, float64 took 5.0, and groups of 1,024, 512 and 256 took 3.9, 3.8 and 3.5. A short group lets the check's cache misses overlap the previous group's arithmetic.

The two kernels gave the same bytes on 482 million inputs, which included every narrow total for 1 to 1,199 updates, and every narrow mean against the 3,072 largest second moments for each of the 32 divisors.

## Tried and dropped

| Idea | Result |
|---|---|
| Prefetching the next group | 3.4 instead of 3.5, within the noise |
| Hashing the widened totals in blocks that are aligned to BLAKE3's tree | 2.8 to 3.0 instead of 2.7. The hash alone takes 2.2 |
| Replaying only the moments of committed rounds | Not built. The moments take 2.1 of the step's 3.9 ns, which would save an estimated 0.6 s of a rollback |
