# Knowing whether a node can do its job

## Problem

Status called a node `active` whenever its heartbeats arrived: with a hung disk, in a crash loop, or cut off
from its group or from clients. It said "3 required audits pending" while the only auditor was offline, and
never for how long. Lookups of one dead host name filled libuv's four threads, so that a restarted healthy
machine could not be reached for 45 s.

## Options

| Option | Result |
|---|---|
| Add health fields to the reports that nodes send to the leader | Not built. It shows that a node can call out, not that others reach it, and shows nothing without a leader |
| Log health in the ledger | Not built. It needs a quorum just when one may be missing, and grows an idle ledger |
| Probe when somebody asks for status | Not built. It has no durations, misses crash loops, and gives anonymous readers a way to cause work |
| Every replica probes every node, at its peer port and at its public URL | Chosen. Probes decide nothing, so a wrong verdict costs only a false warning |
| Time each disk call, instead of a probe write | Not built. An idle node makes none, and the probe also notices a full thread pool |

A dead node would appear in every other node's list of unreachable peers, so `cut_off` names only peers that
the replica itself reaches. Some routers do not let a server reach its own public address, so a failed URL
probe counts only while no host or auditor reaches the node either.

Latency misses a machine that is throttled in short slices, so each node also times 16 MiB of BLAKE2b every
5 s. SHA-256 would have called every processor without its instructions slow. The thresholds, 75 ms and 1.8
times the median node, are chosen and not tuned.
With the median of five such timings, a machine at half speed went unnamed in one of two runs on busy cores, whose
load delays the healthy nodes' samples too. The fastest of five, with a threshold of 1.7, named it in two of two.

## Calls that block

| Call | Now |
|---|---|
| `getaddrinfo` | One daemon thread per name, and the last answer after 0.25 s. A larger shared pool would only have filled later |
| Writing the log | A thread and a queue of 10,000 lines, beyond which lines are counted and dropped |
| Numba's cache | Optional. Its files have no checksum, and a flipped bit in their machine code would be a wrong result, so entries now carry one |

## Limits

Durations and the times at which participants were last seen are in a replica's memory, and start again
with its process. A firewall that admits the servers but no client goes unnoticed, except that no host is online.
