# The fixed cost of a process and of a stripe

**Problem.** With 1.2 billion parameters, 600 hosts and 90 s rounds on 48 stripes and 48 processes, a third of the servers' 1,700 core-seconds per round did not depend on the size of the
updates: about 5.3 s per process and 2.2 s per copy of a stripe. The default of `init` was wrong in the other direction. It gave three machines one process each with 37 stripes, whose
fixed cost alone, 37 x 2.2 s, nearly fills one event loop's round.

**Method.** `python -m benchmarks.real_size --hosts 600 --round-seconds 90 --mixed-fleet` with 143,360 parameters per stripe, so that payloads cost nothing, and the nodes' CPU time over one round.

**Roofline.** A process must follow the ledger, about 0.1 s for 600 headers and 660 passes, and verify each header's signature once, 0.04 s. A stripe's copy must take 600 updates with a synced write,
about 0.05 s. That estimate is 0.14 + 0.05 s per stripe.

## Changes

Three processes with three stripes each, on four cores of a shared machine, one run each. The first two ran side by side, and the third later.

| Version | Core-seconds per process and round |
|---|---|
| Before | 12.7 to 12.8 |
| Background tasks see routine changes in batches | 9.5 to 9.6 |
| Also: no list of digests per report, and three processor benchmarks per round instead of 18 | 8.2 to 8.4 |

A profile showed no single hot function. Eleven tasks per stripe woke after every stored update and every ledger entry, which with their timers was about a quarter of the samples.

| Option | Outcome |
|---|---|
| A longer pause after every background pass | Rejected. A member that lacks an update at the seal would fetch it a second late, and a new member would copy one batch per second |
| One signal per task, with the entries that concern it | Not built. Each task would need a complete list of its causes, and a missing one is a stall |
| Two kinds of change | Chosen. Only stored objects and eight kinds of entry are routine. They reach the background within a ninetieth of a round, at most 1 s, and at once while a round is sealed or a rollback is being summed. Any other change, and a repair's own progress, is prompt |

**A wrong first version** skipped the timer below 20 ms. The simulator's rounds last at most 1 s, so it never ran the new path. The timer now always applies, and 30 seeds also passed with a delay of a quarter of a round.

## Layout

| Stripes of 1.24 billion parameters | Copies | Longest chain of optimizer steps on 8 cores |
|---|---|---|
| 37 of 33 million, as before | 111 | 5 steps, 167 million parameters |
| 16 of 77 million, chosen | 48 | 2 steps, 155 million |
| 12 of 103 million | 36 | 2 steps, 206 million |

That table is calculated. A model of up to 640 million parameters has at most 8 stripes, so that a small one keeps its parallel steps. With `machines`, `init` starts one process for each 320 million
parameters that a machine holds: four on each of three servers. Existing runs keep their layout, and `restore` keeps it too.

## What remains

After the changes, following the ledger is 13% of an aggregator's samples, relaying updates about 20%, and receiving them about 10%. Nothing else reaches 5%, apart from the event loop itself.
The follower's poll of 100 ms and the disk's measurement every 200 ms were left alone: the first detects a failed leader, and the second guards a full disk.
