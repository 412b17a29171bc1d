# How a client obtains the weights of any round

## Problem

At 1.2 billion parameters, the weights are 4.8 GB and a sparse delta is about 20 MB. At 100 Mbit/s, a
snapshot takes 384 s, or more than four rounds, and a delta 1.6 s. A host abandons its work whenever the
round changes, an auditor needs bases that are several rounds old, and a rollback moves the head back by
up to 16 rounds. The figures below are computed from these sizes.

## Options

| Option | Memory | Transfer after a four-round rollback | Late joiner |
|---|---|---|---|
| Fetch a snapshot unless the parent is cached | 4.8 GB | 4.8 GB | Never finishes |
| Keep every non-final version | 82 GB | None | Never finishes |
| **Move between versions by adding and subtracting deltas** | 4.8 GB | 80 MB | One snapshot, then deltas |

## Decision

Applying a delta is an exact integer addition, and aggregators keep the deltas of abandoned rounds. The
versions therefore form a tree whose edges can be followed both ways. The cache takes the shortest path
from any cached version, or a snapshot if that is fewer bytes, and checks the digest of the result.
Each stripe moves on its own.

A cancelled load leaves its ranges in the cache, and the next load completes that snapshot before it
looks at its own target. A background task that outlives the cancelled caller was the other candidate.
It would have kept using the transport of whichever host started it, and in a shared cache that host may
have stopped or been cut off.

## Wrong guesses

- The first version fell back to the latest final snapshot when an aggregator lacked old weights.
  Aggregators rebuild any version from deltas, so that path could never run and was removed.
- The late-joiner test first expected one snapshot and five int8 deltas, and observed two snapshots. The
  cache was right: five int8 deltas are 1.25 snapshots. With a dense delta codec, a link that needs more
  than four rounds for a snapshot cannot keep up with the deltas either. The test now uses ternary deltas.

## Starts and restarts

At first the cache lived in memory only and started empty. At full size, the start of a run then costs
the servers 600 snapshots (2.9 TB) and every host the first four rounds, and each restart costs a host
four more. Two sources now fill the cache before any download:

- **The program's initial weights**, checked against the manifest: 0.1 s of CPU per 25 million
  parameters. Up to round 245, the deltas from there are fewer bytes than a snapshot.
- **One file per stripe in the state directory.** Writing every round would put 4.6 TB a day on a
  volunteer's SSD. A stripe is written once the deltas since its saved version reach an eighth of its
  size, which is every 31 rounds (150 GB a day) and bounds a restart at 0.6 GB, or 49 s.

## After a rollback

A selective rollback replaces the last four or five commits, so every host needs new weights at once. Each read the
incidents, then the rounds, and then four int8 deltas in sequence or a snapshot in 25 ranges, three at a time: 6 to 11 round trips
and up to 27 requests. With 600 hosts in 4 s rounds on 12 busy cores, the median host had its weights after 0.15 to 0.28 round
lengths, and each rollback lost up to 49 due slots.

A host knows the abandoned commits from its assignments, so it now reads the incidents only if the rounds give no path.
Up to five deltas are fetched in parallel. A running host's link carries a delta per round, so its snapshot ranges are as large
as one. That gave 0.08 to 0.10 and at most 12 lost slots; the changes were not measured separately.

Attaching the new commits to the duties would save one more round trip, but at 48 stripes and 16 rounds it adds 100 kB to a poll.
