# Waking 10,000 long polls

## Problem

Every participant holds a poll open at a replica. A round has tens of entries, and the event loop
that answers the polls also sends the log's heartbeats, with an election timeout of 250 ms.

## Whom to wake

Waking everybody at each entry would cost tens of replies per host and round, where one is needed.
Only an opening, an order or a new cause of delay wakes everybody. An assignment, appointment,
dispute or conviction wakes its parties. Credit for a final round travels with the next opening.

A version is the log index of the latest such entry. A hash of the duties was the alternative, but it
would have to be computed for every parked poll at every entry. Indexes are comparable across
replicas, so a client that moves misses nothing.

## How fast to wake them

One replica answered 10,000 parked polls without HTTP, three times each way, alternately, on a
loaded machine:

| Polls resumed per loop iteration | Longest stall of the loop | All answered |
|---|---|---|
| All | 242, 163, 207 ms | 348, 229, 268 ms |
| 128 | 16, 10, 10 ms | 265, 287, 233 ms |

Resuming all at once comes close to the election timeout before any HTTP work is counted. Slices cost
nothing measurable. Signature checks of enrollments, passes and first polls use the same pacer.

## During an election

A replica that stops serving keeps its parked polls for 250 ms, and new requests wait as long.
Refusing at once would send every client to the other replicas while those are electing a leader.
This was chosen by reasoning and not measured.
