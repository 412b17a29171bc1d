# What the fixes of 0.3.0 cost together

`python -m benchmarks.round_overhead --hosts 600` ran on df44774 and 50f0716 alternately, four times each after one
warm-up, on an otherwise idle virtual machine with 32 cores (AMD EPYC).

| Commit | Median round of each run, s | Median | CPU time per run, s |
|---|---|---|---|
| df44774 | 0.401, 0.337, 0.308, 0.333 | 0.335 | 123 to 145 |
| 50f0716 | 0.390, 0.345, 0.339, 0.365 | 0.355 | 133 to 150 |

The median is 6% higher, which is inside the range of the released code, though three of the four pairs were slower.
Likely causes are the state check before each reveal and each host's read of the exclusions; neither was timed alone.

The same comparison followed the later fixes, on another such machine:

| Commit | Median round of each run, s | Median | CPU time of the replicas per round, s |
|---|---|---|---|
| df44774 | 0.399, 0.379, 0.388, 0.368 | 0.383 | 0.65 to 0.66 |
| 6144b15 | 0.439, 0.390, 0.415, 0.460 | 0.427 | 0.75 to 0.82 |

The median is now 11% higher, and all four pairs were slower. No fix was timed alone.

## Goodput

`roundledger loadtest scenarios/fleet.toml` ran alternately on such a machine. The first comparison showed
[stalls after convictions](shared-recounts.md). This one followed their fix. Its time limit ended it after two of three pairs.

| Commit | Goodput | Round rate | Due slots lost | Longest round, s | p99 of a certificate's read, s | Median finality lag, s |
|---|---|---|---|---|---|---|
| df44774 | 0.984, 0.981 | 0.986, 0.983 | 124, 120 | 4.5, 4.4 | 0.12, 0.06 | 16.5, 16.4 |
| 45f7065 | 0.950, 0.927 | 0.966, 0.942 | 871, 816 | 5.7, 6.0 | 0.12, 0.21 | 18.5, 18.2 |

The stalls are gone, but goodput is 0.03 to 0.05 lower than the release's, and misses the target of 0.97.

### Which fixes cost it

The same fleet ran for 40 rounds, with all six convictions and both leader failures, which therefore weigh 2.5 times as much.
Rows 1 and 2 alternated on one idle machine with 32 cores, and rows 3 and 4 on another.

| | Code | Goodput | Due slots lost, of 21,660 | Round lengths lost per conviction, mean of 18 |
|---|---|---|---|---|
| 1 | df44774 | 0.967, 0.952, 0.965 | 54, 67, 49 | 0.25 |
| 2 | 5539068, with a fused call counted as several steps | 0.901, 0.900, 0.922 | 58, 47, 47 | 0.66 |
| 3 | 5539068, without the second execution before a challenge | 0.907, 0.919, 0.942 | 597, 447, 482 | 0.38 |
| 4 | 5539068 | 0.908, 0.877, 0.841 | 358, 405, 285 | 0.83 |

- **The lost slots come from [counting a fused call as one step](missed-rounds-of-fast-hosts.md).** One call computes four of this
  decoder's five steps, and no real device can leave it. The load test's paced device of df44774 could, so its figure was too good.
  A straggler now blocks its device four times as long, and a slow host cannot abandon its slot when a rollback restarts the round.
- **The lost time comes mostly from the second execution.** It delays a challenge by one execution, or until the auditor's own
  slot is computed. Without it, one transient error convicts an honest auditor, so it stays.
- The median turnaround is 0.18 to 0.21 s in row 2, against 0.10 s in row 1, at 11% more CPU time. That was not isolated.

The host of rows 3 and 4 was contended in the first two runs of row 3 and the first of row 4.

Two wrong guesses: the hosts' reads of exclusions were rare here, because the hosts of one fleet process share them; and a host that
lost twelve rounds in a row had only drawn a straggler's time of 314 s. Giving the second execution the priority of a dispute was
tried with 66 hosts on a loaded machine, where two seeds resolved nothing, and was not kept.

## Rollback

`python -m benchmarks.rollback --client-processes 12` and the round benchmark ran alternately on such a machine, without a warm-up.
The host was contended in the runs marked *.

| Commit | Rollback of four rounds, s | Median round, s |
|---|---|---|
| df44774 | 3.06, 4.06*, 3.21 | 0.374, 0.419*, 0.339 |
| 9d98711 | 3.29*, 3.31, 4.75* | 0.388*, 0.409, 0.823* |

Both medians are inside the range of the released code. `benchmarks.scale` ran in the same comparison and gave no figure: a limit of 420 s
ended five runs during their final checks, and the last found the disk full, probably with their files.

## Three pairs of fleet runs

df44774 and 75426d3 alternated on an idle machine with 32 cores. Goodput was 0.987, 0.981 and 0.988 against 0.954, 0.948 and 0.935.
The six histories were checked together after the last run, and had no violation.

## 6,000 hosts

On a contended host, `benchmarks.scale` ran once per commit, without a violation. `benchmarks.round_overhead --hosts 6000 --rounds 4` ran three times each, alternately.

| Commit | Goodput | Due slots lost | Median round, s | Failed requests in the round benchmark |
|---|---|---|---|---|
| df44774 | 0.840 | 12,682 | 3.23, 3.92, 2.77 | 0, 0, 0 |
| 1561ae4 | 0.683 | 27,385 | 3.13, 3.90, 4.06 | 106, 552, 1,369 |

**The failed requests are an open regression.** The first error was "the replicas are electing a leader" in one run, and "replica-2 stopped answering" in two.
No fault was injected. The replicas used 4.8 to 5.4 s of CPU time per round instead of 3.8 to 4.9 s. The cause was not traced, so no deterministic test shows it.
