# Several ingest processes per aggregator

## Problem

An aggregator receives, verifies, relays and sums under [one interpreter lock](upload-path.md). Several
processes were to stay if they made a round of 6,000 hosts 1.5 times as fast.

## Experiment

`python -m experiments.ingest_processes --processes N` divides the hosts among N processes of each of
three members. Each uses the aggregator's HTTP server, checks, relay and store, and keeps an exact partial
sum. It has no ledger, audits, repair or downloads, so it times the upload path alone. Each figure is the
median of three rounds of 6,000 updates of 100 KB, in one run.

| Processes | Three 8-core machines, s | 32 contended cores, s | Servers' memory there, MB |
|---|---|---|---|
| 1 | 1.54, 1.95, 2.24 | 2.60 | 1,055 |
| 2 | 1.02, 1.27, 1.66 | 1.62 | 1,977 |
| 4 | 0.95, 1.05, 1.41 | 1.19 | 3,323 |

## Decision

The upload path alone gains 1.6 to 2.2 times with four processes. A whole round took 4.7 to 6.3 s on 8
cores and 4.3 s on 32, so subtracting the saved 0.6 to 1.4 s estimates its gain at 1.1 to 1.5 times. That
is an estimate, not a measurement of an integrated aggregator, and it leaves out each process's own copy
of the ledger. Memory triples, and equivocation checks, repair and the limits per address would have to
span processes. It therefore remains an experiment.

## A bound from whole rounds

Two independent clusters of 3,000 hosts that run at once divide every server in two, replicas included, and
need no coordination. No aggregator with two ingest processes can gain more. `round_overhead` on 12 cores
under `chrt -r 1`, with six host processes in all, medians of four rounds in one run:

| | Round, s | One aggregator's event loop, s | Servers' memory, MB |
|---|---|---|---|
| One cluster of 6,000 hosts | 2.48 | 1.67 | 2,335 |
| Two clusters of 3,000 | 1.75, 1.81 | 0.81, 0.82 | 4,149 |

The bound is 1.4 times, and more processes would gain little: the round's 20 CPU seconds take 1.7 s on these
cores. On 32 idle cores the bound would be higher. That was not measured, and the integrated aggregator was
not built.
