# What the fixes of 0.3.0 cost together

`python -m benchmarks.round_overhead --hosts 600` ran on df44774 and 50f0716 alternately, four times each after one
warm-up, on an otherwise idle virtual machine with 32 cores (AMD EPYC).

| Commit | Median round of each run, s | Median | CPU time per run, s |
|---|---|---|---|
| df44774 | 0.401, 0.337, 0.308, 0.333 | 0.335 | 123 to 145 |
| 50f0716 | 0.390, 0.345, 0.339, 0.365 | 0.355 | 133 to 150 |

The median is 6% higher, which is inside the range of the released code, though three of the four pairs were slower.
Likely causes are the state check before each reveal and each host's read of the exclusions; neither was timed alone.
Goodput, rollbacks and 6,000 hosts were not measured again.
