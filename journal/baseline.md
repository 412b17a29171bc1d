# The baseline

Commit `bf33252` is the first complete version. All later speed work is measured against it.

The figures are from an idle 32-core AMD EPYC virtual machine with one virtual disk.

| Benchmark | Runs | Result |
|---|---|---|
| `round_overhead`, 600 hosts: median round | 3 | 0.65, 0.52 and 0.49 s |
| The same: worst of 10 rounds | 3 | 1.14, 0.75 and 0.70 s |
| The same: CPU seconds of all servers per round | 3 | 2.53, 1.84 and 1.79 |
| The same: peak memory of all servers | 3 | 1,447, 1,400 and 1,394 MB |
| `rollback`, 600 hosts, 4 rounds | 1 | 2.04 s, with a compute floor of 1.00 s |
| `contribution` | 1, of 5 alternations | 9.3 ms, against 40.1 ms for plain NumPy |

The first run on a new machine is the slowest, because the hypervisor backs each page of memory at
its first use.

The baseline's default `coverage_rounds` was 3, which causes 322 audits per round in
`round_overhead`. The later default of 6 causes 181, so a part of the later gain is less audit work.

## The finished system against the baseline

Three alternating runs each, on 32 cores that had priority on their host. Part of the gain is that
the benchmark's round now has about 160 audits instead of 320.

| | Baseline (bf33252) | Final source (d8054fb) |
|---|---|---|
| Round of 600 hosts, s | 0.68, 0.59, 0.59 | 0.30, 0.28, 0.26 |
| Round of 6,000 hosts, s | 7.90, 5.36, 4.45 | 2.23, 2.56, 2.20 |
| Server memory at 6,000 hosts, MB | 2,963, 3,220, 3,082 | 1,789, 1,666, 1,675 |
| Failed requests at 6,000 hosts | 418, 576, 322 | 0, 0, 0 |
| Rollback of four rounds, s | 2.32, 2.18, 1.90 | 1.72, 1.82, 1.72 |
