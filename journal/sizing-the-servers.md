# Sizing the servers

**Problem.** `plan` gave bytes per day, but an owner has to order machines. A new user could not tell from it how many servers, how much memory or what monthly bill a run of 1.2 billion parameters needs.

| Option | Outcome |
|---|---|
| Run a short benchmark in `plan` | Rejected. It takes minutes, on the owner's laptop instead of the servers |
| Scale one full-size run | Rejected. Costs that do not grow with the model are most of a small run's and a third of a large one's |
| **A linear model with one table of unit costs** | Chosen: `UnitCosts` in `owner/forecast/capacity.py` |

## Measurements

`python -m benchmarks.real_size --mixed-fleet --rounds 2` with the options below: three replicas, three aggregators and a referee, TLS, no archive. The six runs shared one machine with 32 AMD EPYC cores,
three times. The table has the medians. The highest of three totals was up to 24% above the lowest.

| Hosts | Parameters | Stripes | Round, s | Core-seconds per round: replicas, aggregators, referee | MiB | Model over measured CPU |
|---|---|---|---|---|---|---|
| 30 | 143,360 | 1 | 20 | 8.4, 3.7, 0.8 | 1,825 | 1.00 |
| 600 | 143,360 | 1 | 20 | 16.7, 9.3, 1.5 | 1,958 | 1.00 |
| 600 | 1,146,880 | 8 | 20 | 20.5, 34.0, 1.8 | 2,408 | 1.00 |
| 600 | 20 million | 1 | 24 | 17.9, 15.7, 1.6 | 2,796 | 1.02 |
| 30 | 200 million | 3 | 24 | 10.3, 19.9, 1.0 | 9,116 | 1.00 |
| 200 | 100 million | 2 | 24 | 14.4, 21.5, 1.2 | 5,724 | 0.95 |

The first five rows gave the coefficients, so only the last one tests them. The split of a stripe's cost into an idle part and one per contribution is a guess, as is the cost of sending.
An archive's work is not in these runs.

**Wrong guesses.** The first table came from a profile of release 0.3.0. It had an idle replica at 0.02 cores instead of 0.13, and no memory per stripe, which missed the third row by 21%.
A first calibration on four busy cores lost up to half of its goodput, and was discarded.

## Slack

Most uploads arrive in the last third of a round, so the mean load stays below a third of the cores. A rollback needs up to 18.5 bytes per parameter and copy instead of 13, so the memory stays below 70%.
The disk, the bandwidth and the cost are calculated from the formats' sizes, and were not compared with a bill.

## Stripes

Rounding the stripes up to a multiple of the machines would have given 1.2 billion parameters on five machines 20 stripes instead of 16: a quarter more of the cost per stripe, against an imbalance of 4%.
`init` therefore adds stripes only while the fullest machine would hold over 1.25 times the mean.

## Against the present servers

After the work on the replicas and the aggregators, those costs overstated the CPU time by 33% at full size, and by up to 70% in slices. The coefficients were fitted again, to all rows below, so none of them is an
independent test. The slices ran once each on four cores of a busy Xeon, except the median of three runs with 600 hosts and 75 million parameters, on 32 EPYC cores.

| Hosts | Parameters | Stripes | Round, s | Core-seconds per round | Model over measured CPU | Memory, GB | Model over measured memory |
|---|---|---|---|---|---|---|---|
| 30 | 143,360 | 1 | 20 | 9.5 | 0.95 | 1.7 | 1.13 |
| 600 | 143,360 | 1 | 20 | 13.8 | 0.97 | 1.8 | 1.07 |
| 600 | 1,146,880 | 8 | 27.6, overloaded | 33.9 | 0.95 | 2.2 | 1.11 |
| 600 | 20 million | 1 | 24 | 18.9 | 1.04 | 2.7 | 0.99 |
| 600 | 75 million | 1 | 27 | 32.7 | 1.03 | 5.1 | 0.96 |
| 30 | 200 million | 3 | 25.7 | 19.6 | 1.18 | 9.4 | 1.05 |
| 2,000, with an archive and a mirror | 75 million | 1 | 90 | 95.8 | 1.06 | 7.0 at the peak | 1.03, with the aggregators' stated peaks |
| 600, the same on 24 servers | 1.2 billion | 16 | 90 | 472 | 0.94 | 63.5 | 0.88 |

| At full size, per round | `plan` | Measured |
|---|---|---|
| Received by the servers | 35.3 GB | 36.1 GB |
| Sent by them, with the measured size of a sum | 24.3 GB | 25.5 GB |
| Sent by the mirror | 11.8 GB | 12.0 GB |
| Disks, for five rounds that are not final | 530 GB, with the free space that a round needs to open | 340 GB in use |

For other update codecs than that of large models, `plan` assumes that a sum does not compress. The benchmark's `top_k` sums had 0.56 GB instead of those 4.8, which is also in the 530 GB.

**6,000 hosts.** One copy of a stripe took 9.3 core-seconds per round with 600 hosts, in rounds of 30 s, and 21.3 with 2,000. A line through both gives 56 for 6,000, or 2,670 for 48 copies. Five replicas add at most 150.
The fitted model gives 2,660 in all. The slice of 2,000 hosts had no violation, and a goodput of 0.93, with its hosts and servers on the same four cores. Three more, with rounds of 27 s on 32 cores, did not end within their 138 s.

**After the [fused step](fused-step.md),** a step costs 12 instead of 14 core-seconds per billion parameters, which is its measured gain. The other coefficients stay, because the model had been 6% below the full-size run.
