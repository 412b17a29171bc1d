# Vector kernels for the large models' codec

**Problem.** At 1.2 billion parameters and 600 hosts, validating, summing and screening updates took 369 of a round's 1,700 server core-seconds, against a roofline
of 14. A record has 57 entries in 67 bytes. The general kernels decode it in loops of unknown length, allocate per block, and add to 512 KiB of totals at a time.

**Design.** The format is unchanged. For this one layout, a record is decoded as one vector of 64 lanes in portable LLVM IR, and a batch is added chunk by chunk, so that the
16 KiB of totals stay in the level-1 cache. The general kernels keep every other layout and a last, partial chunk, and name a defect that the vector kernel has found.

Milliseconds of CPU per payload of 409 kB (25 million parameters), the best and the worst of five calls on one core of a busy 2.6 GHz EPYC with AVX-512:

| Operation | General | A prototype | Chosen | Roofline |
|---|---|---|---|---|
| Validate | 0.66 to 0.70 | 0.11 | 0.10 to 0.11 | 0.04: one memory pass |
| Add, batch of 1 | 5.6 to 7.2 | 3.1 to 3.2 | 3.4 to 3.7 | |
| Add, batch of 5 | 2.35 to 2.49 | 1.96 to 2.02 | 0.94 to 0.98 | |
| Add, batch of 15 | 1.50 to 1.63 | 1.43 to 1.46 | 0.46 to 0.48 | |
| Add, batch of 60 | 1.11 to 1.12 | 0.61 to 0.63 | 0.34 to 0.35 | 0.13: 348,000 additions of one cycle |

The prototype differs in two ways, which explain its column.

- It copied each batch into one array. Records are now named by address.
- It prefetched the next chunk's 256 cache lines in one burst, which stalls the core once its miss buffers are full. Each record now requests its share of them.

**In a run,** the three aggregators of one stripe (`benchmarks.real_size --parameters 25001984 --hosts 600 --mixed-fleet --round-seconds 18`, with one stripe per group and no archive)
took 19.8 core-seconds per round before (19.6 to 20.2) and 17.5 after (17.2 to 17.7). These are the medians and ranges of three alternating runs, over rounds 2 and 3, on four cores of a busy machine.

**Batches stay at 20.** The plan was 60, because the prototype gained most there. With the spread prefetch, 60 would save 0.08 ms per payload, or 7 core-seconds per round, and hold
three times the memory in every stripe. The running sum now waits for a whole batch of 20 instead of 15.

**What remains** is about 145 cycles per record: 15 table steps for the bitmap, and three loads and a store for each entry. AVX-512's byte compression would replace
the table, but LLVM emits scalar code for it on other processors, and two paths would need two kinds of test machine. It was not built.

**Tests.** `tests/training/test_vector_kernels.py` compares sums and the verdict on every flipped bit with the plain Python reference, also compiled for a generic processor.
The self-test's known answers cover this layout.

## Later: stripes of 77 million parameters

**The batch had shrunk to six.** It was limited to the 8 MiB of one transfer, and `init` had tripled the stripes. No slice with smaller stripes could show that. Each batch passes over all
totals, so the sum now has its own size: one byte per parameter, or 61 payloads. Milliseconds per payload of 25 million parameters on a busy 2.1 GHz Xeon:

| Batch | Add | Add and measure the leverage |
|---|---|---|
| 5 | 1.83 to 1.91 | 3.2 to 3.9 |
| 20 | 0.84 to 0.91 | 1.3 to 1.5 |
| 60 | 0.39 to 0.63 | 1.2 to 1.6 |

At full size, that is about 175 core-seconds per round against 55. Two smaller changes followed, timed twice in alternation, as the best of twelve calls in batches of 60:

| Change | Validate | Add | With the leverage |
|---|---|---|---|
| Before | 0.119, 0.166 | 0.47, 0.37 | 0.86, 0.85 |
| Byte compression for the bitmap, where the processor has it | 0.086, 0.080 | 0.34, 0.32 | 0.94, 0.86 |
| Also: denominators computed in lanes, instead of a table of 256 KiB | 0.091, 0.077 | 0.29, 0.43 | 0.79, 0.80 |

The objection to two paths no longer holds, because the test for a generic processor runs the table. What remains is 57 loads, additions and stores per record, and 0.14 ms for the pass over the totals.
Hardware scatters and separate totals for the two signs were estimated to gain under a quarter, on Intel's processors only, and were not built.

**Dense payloads** had the same fault in another form. Each one streamed four arrays of 512 KiB, and hashed every sketch sign again. A chunk's factors are now computed once per batch.
For 100 KB of int8 in batches of 64, the screens fell from 224 and 230 µs to 64 and 66, and the addition from 23 and 20 to 11 and 13.

**The leverage still doubles an addition.** Removing its parts in turn gave 0.2 ms for fetching the moments and 0.4 ms for the roots and the segmented sum. Skipping the sum's three longest
steps unless a group has more than eight entries gave 1.04 to 1.13 ms against 1.00 to 1.32, which is within the noise, so it was dropped.
