# Slow and replaced aggregators

## A slow survivor

After a machine's loss, every write of its groups needs both survivors. One slow survivor left three rounds with
151, 197 and 525 of 600 contributions, although the hosts had finished in time.

| Rule for the seal | Verdict |
|---|---|
| Wait for every host with a stored stripe | One key could delay every round by sending its stripes slowly. |
| Stop ledger time while writes are slow | Delays every round during which some member is slow, even if nobody is late. |
| Wait while an aggregator has a slow write, and for continuing uploads for as long as writes were slow (chosen) | A write is timed from its last received byte, so no host can cause the wait. One round length bounds it. |

## A replacement on a slow link

On a link with three times the run's data rate, a new member had not caught up after nine minutes. The state
that it was copying left its sender's cache before the transfer ended, and a member that was more than 64 rounds
behind after a copy started another.

The sender now pins the state, and the receiver compares bytes: it copies only if the updates that it lacks are
larger than the state. Repair waits for the transfer, because the non-final rounds are several times as large as
the state. With an 8 MB state, 0.25 s rounds and 400 kB/s, the member was ready after 9.1 MB.

A new member's only snapshot is of a non-final round. When a rollback abandoned it, the peers were still
rebuilding, the one attempt to copy failed, and the member replayed the run from round 1. It now replays one round
at a time, and tries the copy again after each.

## A seal that waited in every round

The guard added up every moment of the round in which any aggregator had a slow write, and waited that long
for any upload that still made progress. On saturated two-core servers, slow writes in mid-round therefore
bought the hosts that were late anyway 8.5 to 9.2 s in each of three rounds. Each upload now earns only the slow
time since its own first stripe, including a slow period that was under way then. The same workload then
sealed every round at its deadline, and left out two or three late hosts. That run also had the
faster decoder and the pacer, so there may have been fewer slow writes too.
