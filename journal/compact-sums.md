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

## Later measurements

`benchmarks.sum_size --model HuggingFaceTB/SmolLM2-135M-Instruct --warmup-rounds 64`, whose earlier rounds have two hosts each:

| Hosts | 10 | 40 | 75 | 150 | 300 | 450 | 600 |
|---|---|---|---|---|---|---|---|
| Bytes per parameter | 0.083 | 0.180 | 0.238 | 0.315 | 0.398 | 0.451 | 0.489 |

Scaled to 1.2 billion parameters, with the deltas, that is 0.58 TB a day. No rollback was run on these updates; one adds its struck updates and abandoned deltas, of 20 MB each.

Through `benchmarks.distant_bucket`, one group uploaded a backlog of 1.1 GB of updates in 18 s, on two contended cores and beside a state. Twice a full-size run needs 65 MB/s per group for updates, and 3 MB/s for sums.
After that outage every member's takeover had expired, so a fifth of the blocks were uploaded twice. Members also copied a delta at the same moment, because their delays ended during one pause for the hosts' downloads; that is fixed.

Backups now copy the stored compact sum, two members copy the parity, and the scrubber reads checksums. These were not timed one by one. The largest remaining item is that each member decodes and hashes its backup:
0.28 core-seconds per member for 37.5 million parameters on contended cores. Comparing bytes with one member's verified backup would save two thirds of that.
