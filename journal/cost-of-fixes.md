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

The stalls are gone, but goodput is 0.03 to 0.05 lower than the release's, and misses the target of 0.97. The cause of the
remainder was not isolated. One untested guess is the auditor's second execution before a challenge, which delays each conviction.
The rollback benchmark and 6,000 hosts were not measured again.
