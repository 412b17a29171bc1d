# Speed of the tensor kernels

Measured with `python -m benchmarks.codec_speed` on one core of a busy, shared AMD EPYC (Zen 5). Cells
are the range of three runs' medians.

| Operation | int8, 100,000 parameters | Top-k, 28M parameters |
|---|---|---|
| Hash the payload, for scale | 30-35 µs | 0.08-0.12 ms |
| Encode | 27-46 µs | 31-66 ms |
| Generate | 30-45 µs | 2.5-4.5 ms |
| Validate | 5-9 µs | 1.5-2.3 ms |
| Add alone | 10-18 µs | 3.9-8.7 ms |
| Add in a batch of 32 | 12-20 µs | 2.8-3.7 ms |
| Screen statistics in a batch of 32 | 78-98 µs | 4.9-7.4 ms |
| `advance_stripe` | 2.1-2.5 ms | 215-303 ms |
| Copy and hash the state, its floor | 0.18-0.22 ms | 72-92 ms |

Only `advance_stripe` lies between the seal and the commit. Validating, adding and screening 600
sparse updates take 5 to 8 s of each core's 90 s round.

- **Exact integers in float64.** Integer division and square roots do not vectorize, so the optimizer
  uses float64 below 2^52. Tests compare it with Python integers up to the largest valid sums.
- **Prefetching.** One sequential read of a block before a batch cut the cost of adding 16 sparse
  payloads from 12.6, 17.8 and 15.9 ns per entry to 9.6, 10.4 and 11.2, in alternating runs (the
  scatter's index became unsigned in the same change).
- **Failed: one fused Elias-Fano loop**, which walked the set bits of 64-bit words and loaded each
  field separately. Validation took 6.7 and 5.8 ns per entry, against 5.7 and 4.0 for the branch-free
  bitmap scan with a separate vectorized pass, which stays.
- **Remaining gap**, since [halved](real-size.md#decoding). A sparse add cost 7 to 9 ns per entry; a blocked scatter of unpacked entries
  costs 2.8. Most of the difference is unpacking. Generating a sparse payload costs about 40 times
  its hash, so a load generator should reuse payloads where it can.
- **Lazy compilation.** `jit` imports Numba at a kernel's first call (0.4 s, 90 MB), so replicas can
  import any module of `training`. Numba's cache does not notice an edit to a kernel that another
  file calls: after editing `codecs/base.py`, delete that package's `__pycache__`.
