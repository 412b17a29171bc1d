# Archive compact sums instead of updates

**Problem.** 600 hosts with 1.2 billion parameters archive 11.3 TB a day, which is nearly all of such a run's bill after a year. Retention replaced old updates by their sum,
but that took 4 bytes per parameter, against 9.8 for the updates, and the updates were uploaded first anyway. Each member also added every round again for its backup.

## The code

`python -m benchmarks.sum_size` sums first-round updates of SmolLM2-135M-Instruct on Python's standard library, with the product's Adam steps and codec and bfloat16 gradients.

| Hosts | 10 | 40 | 75 | 150 | 300 |
|---|---|---|---|---|---|
| Bytes per parameter | 0.080 | 0.173 | 0.231 | 0.304 | 0.383 |
| Entropy of every eighth block | 0.077 | 0.167 | 0.223 | 0.292 | 0.367 |

600 hosts first did not finish on four shared cores. The trend gives 0.47 bytes, or 0.56 TB a day with the deltas; `plan` uses that fit. Later rounds and rollbacks were not measured.
Encoding takes 5 to 8 ns per parameter, and decoding 3 to 5 without its page faults. One pass over the memory would take under 1.

| Option | 300 hosts: embedding; layers | Verdict |
|---|---|---|
| zstd on byte planes | 0.60; 0.74, at 13 to 16 ns | Its bytes can change with the library's release. Members compare theirs, and would overwrite each other's objects |
| The same, after dividing by the clipped scale 271 | Not measured here; 0.48 to 0.61 with 600 hosts on small models | It also ties the format to one codec. Most of the embedding's records are not clipped |
| rANS with a table of each block's values | 0.60; 0.37 | Chosen. It needs no divisor, is canonical, and is within 5% of the entropy |

Exports first kept plain sums, and were about nine times as large as the archive. They now hold the compact form. Raising every export's version for that broke the example verifier, which reads no sum, so only an export with sums has version 3.

## When a round is uploaded

With `archive_sums`, a round waits for retention before its upload. Uploading the sum at finality under the names of a pruned round was rejected:
repair takes such blocks as proof that the updates were deleted. The second bucket gets the backup at finality instead. Without one, a waiting round is only on its group's disks,
and a missed fake would be lost with them. The sum is [now uploaded at finality](sums-at-finality.md) after all.
A round waits for a bounded time, and not at all on a short disk, because only later rounds would end its wait.

Rounds of fewer than 245 hosts keep their updates, although a compact sum is smaller. That threshold also says whether a stored backup holds a sum or updates.

## Measured

`benchmarks.real_size --parameters 25001984 --hosts 600 --rounds 8 --round-seconds 8 --mixed-fleet` with SeaweedFS and `archive_durability_ms = 2000`, alternately, on a shared machine with a load of 60 to 100:

| | Before | With `--retention-rounds 1` |
|---|---|---|
| Archived per round, besides the delta of 0.4 MB; synthetic updates | 245 MB | 11.2 MB |
| Core-seconds of all aggregators, with their start | 203, 231, 227 | 244, 233, 200 |
| Goodput | 0.84, 0.96, 0.99 | 0.99, 1.00, 0.99 |

**No gain in CPU was measurable.** The wrong guess was that reusing the stored sum would save most of a backup's cost. The vector kernels had already made 600 additions cheap:
in one process, adding and verifying a stripe of 25 million parameters took 0.25 to 0.29 s, and encoding and verifying it 0.31 to 0.33 s. The reuse only pays for the code,
and saves reading 245 MB and writing 90 MB. Retention copies the backup's bytes, so it encodes nothing. The parity still reads every update once.
