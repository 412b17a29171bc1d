# A Llama contribution on several cores

**Problem.** A contribution used one core, whatever `--cpu-cores` allowed, and a host that misses deadlines needs a shorter contribution, not more of them.
The device `cpu:N` divides each operation along an axis that shares no sum or scale, so the digests stay equal. The name reaches a referee's workers, and the self-test covers it.

Two steps of 135M with 512 tokens, on a Xeon with AMX that other jobs kept busy, in single runs:

| Version | One thread | Four |
|---|---|---|
| Rows and heads in a thread pool | 26.4 s | 20.5 s |
| And attention compiled by Numba | 19.3 s | 15.8 s |

Attention took 7.9 s on one thread and 8.1 on four: its thousands of small PyTorch calls hold the GIL. Compiled, it takes 2.6 s on one.
Both runs with four threads shared their cores with a load test, and handing an operation to the pool took 1 ms. With 256 tokens, on four cores that
other jobs already filled, four threads took 18.5 and 18.9 s, and one took 16.5 and 17.3. **The gain on idle cores is not measured.**

## The wrong guess: that `torch._int_mm` is fast wherever it is exact

On an idle AMD EPYC, two steps with 1,024 tokens did not end in 100 s on 1, 2, 4 or 8 threads, before or after these changes. Without AVX-512 VNNI, PyTorch does not call oneDNN but a scalar
loop. That passes the test of exactness, and most desktop processors lack that extension. On the Xeon, for 1,024 x 576 x 3,072:

| Product | GOP/s on one core |
|---|---|
| `_int_mm` with oneDNN | 181 |
| `_int_mm` without it | 1.8 |
| float64, which the reference uses | 41 |
| float32 in blocks of 1,024 terms, whose sums stay within 2^24 | 73. Chosen for such processors |

With oneDNN disabled on the Xeon, two steps of 128 tokens took 147 s before and 31 s after, with equal digests. Their products took 127 and 7 s.
