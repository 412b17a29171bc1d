# The aggregator reconciles with the ledger

## Problem

An aggregator has to be right after a commit, a rollback, a restart, a missed stretch of the log, a
restored disk and a flipped bit. Handling each ledger event would need a recovery path for each of
these, and those paths would rarely run.

## Decision

Every background task compares the ledger state with what the stripe holds and takes a step toward
it. A commit, a rollback and a restart all mean "the newest state in memory is not the head". A round
that has just become final, one that a wiped disk lacks and one that the scrubber found damaged are
all "a final round without its files". Whether a cached state or a snapshot is on the current lineage
follows from its seal index and the list of rollbacks, so a missed rollback needs no special case.
The event-driven design was not built.

Related choices:

- The local disk is one voter of the quorum write, behind the same bounded queue as the peers. In
  the simulator, a receiver whose disk takes 10 s per call acknowledges four uploads within 0.2 s.
- A member adopts an update that stays pending for 0.5 to 1 s. It first asks with headers alone and
  sends the payload only if no majority has it. Resending at once would triple the relay traffic of
  every host that uploads its stripes slowly.
- Headers that fill no slot are forwarded to a majority of stripe 0's group, where two conflicting
  ones meet. Logging them in the ledger instead would let any key grow the log without limit.

## What failed

**Repair raced with the relay.** The first version fetched an accepted update that was still missing
after 100 ms. Under load the slowest member fetched updates that were already queued for it, stored
them twice, and sometimes had to compact the round because of the duplicates. Repair now waits until
the round's file has not grown for 100 ms. Updates fetched by one member in 16 fault-free rounds of
600 hosts with 100 kB each, run alternately:

| Version | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Fixed delay | 676 | 326 | 618 |
| Wait until the file stops growing | 27 | 0 | 179 |

The 32-core machine had a load of 38 to 71 from other work. Median round times were 0.90 to 1.43 s
before and 0.80 to 1.34 s after, which is within the noise. The same commit drops a fetched update
that arrived meanwhile (it is then not counted above), judges a pending header once per log index
and joins payloads off the event loop. The last two were each about 3% of the event loop's samples
before; their own gains were not measured.

**The limit on kept headers lost evidence.** The limit of 16 per key exempts slots of non-final
rounds, and was first applied wherever a header was added. A test sent 32 irrelevant headers and one
conflicting header to an isolated node, and restarted it after the round was final. The header was
no longer exempt, and was dropped while the file was loaded. A header is now refused only where a
client submits it.

## Where the time goes

In a profile of the first version at 600 hosts with 100 kB each, the event loop spent 21% of its
samples copying relayed payloads (encoding, framing and parsing) and 5% checking signatures. Worker
threads spent 35% in `pwritev`, 14% on the checksums of writes and 13% summing. Payloads under
256 KiB are verified on the event loop. That is a judgement about the cost of reacquiring the
interpreter lock; verifying them in batches on threads was not measured.

With 225 million parameters in 24 top-k stripes and 48 hosts, an aggregator used 5.5 GB of memory and
about 19 CPU-seconds per round. Seal to commit took 5.9 s at a load of 56, against a target of 3 s.
It was not measured on an idle machine.
