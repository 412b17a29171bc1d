# Adding missed deltas in a few passes

**Problem.** A returning volunteer copied and hashed each stripe once per missed round. At 1.2 billion parameters, a delta has 19.6 MB and the
weights 4.8 GB, so nearly all of that time went to versions that the cache dropped at once.

Forward deltas are now added up to 60 at a time, to one copy with one hash. Versions that the cache keeps, and the backward steps of a rollback, stay single.
Downloaded deltas outlive a cancelled load, and no array that a slot reads is changed.

Core-seconds for `WeightsCache.load_weights` on one stripe of 25 million parameters with `top_k` deltas, times 48 stripes. Three alternating runs on a shared machine:

| Missed rounds | Before | 60 per pass |
|---|---|---|
| 240 | 358, 373, 361 | 20.9, 18.9, 16.8 |
| 1 | 1.9, 1.9, 1.9 | 1.9, 1.7, 2.0 |

| Deltas per pass, at a higher load | 240 rounds |
|---|---|
| 60 | 26.2, 24.0, 18.8 |
| 128 | 20.7, 15.7, 15.2 |
| 256 | 22.4, 23.8, 15.9 |

By itself this misses the target of 15. With the vectorized `top_k` kernels that followed, 240 rounds take 9.0 to 9.3 (6.1 to 6.8 in passes of 128).
The estimated floor before those is about 4.7: one hash, measured at 0.7, and 4 billion additions at an assumed nanosecond each. Each pass costs about
1.9 for its copy and hash, so the rest is decoding and adding. Passes of 128 were about a quarter faster, but double the deltas in memory, which are
25 MB per stripe at 60, and those that a restart loses, because only applied deltas reach the state directory.

## Four passes

The longest path of a large model has 245 deltas, which took five passes of 60. `python -m benchmarks.missed_deltas` also hashes each delta, on one stripe of 75 million parameters.
In three alternating runs on a busy Xeon, passes of 60 took 16.5, 16.2 and 16.1 core-seconds for the whole model, and passes of 62 took 13.5, 15.2 and 15.4.
