# The compact sum's code in 64 lanes

**Problem.** In a profile of a full-size round, encoding the backup's sum took 53 core-seconds and verifying it 31, of about 700. Rollbacks kept a second, plain copy of
each sum: up to 4 bytes per parameter, so that summing seven rounds again read up to 34 GB per server.

Nanoseconds per total, for 25 million totals that compress to 0.54 bytes, on one hyperthread of a busy 2.1 GHz Xeon. The best and the worst of four calls:

| Option | Encode | Decode | Bytes per total |
|---|---|---|---|
| Four scalar states of 63 bits, as before | 12.0 to 13.6 | 7.0 to 8.2 | 0.5400 |
| The same bytes, with the states in registers and a reciprocal instead of the division | 8.3 to 9.0 | 8.9 to 9.4 | 0.5400 |
| **64 states of 52 bits** | 5.8 to 6.1 | 3.1 to 4.7 | 0.5403 |
| One pass over the memory | 0.4 | 0.4 | |

**The wrong guess** was that the scalar code was bound by the division and by its chain of dependencies, and would reach 2 ns with the same bytes. On a shared core it is bound by its
25 instructions per total.

**Design.** A state below 2^52 is exact in float64, which has a vector division. Table lookups stay scalar loops, and the lanes that exchange a word are found in a 64-bit mask. That avoids
gathers and compressing stores, which are slow on AMD's processors and missing on ARM's. The format had not been released, so no reader for the old bytes remains.

The 64 states add 480 bytes per block. That pushed the sums of 8,192 dense parameters in some tests above their plain size. Escaping the values that occur only once or twice more than
made up for it, because a table entry takes 6 bytes.

**Rollbacks now keep the same form.** They read an eighth of the bytes, and a backup copies the file instead of encoding again. Decoding costs more than widening a plain sum, about 2 ns
per total, which a disk below 2 GB/s per core repays.

**What remains** is about 10 instructions per total each way, and 1.2 ns for the histogram, whose increments do not vectorize.
