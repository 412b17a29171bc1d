# Rounds with far fewer contributions than usual

## Problem

Ledger time stands still when servers fail, but not when only the clients are cut off. After a 15 s
outage of all clients, the open round was overdue and lacked only `min_contributions = 1`. It sealed on
the first upload, and one host's update became the whole aggregate of a final round.

## Options

| Option | Why not |
|---|---|
| A higher default `min_contributions` | A fleet that really shrinks stops the run, and the manifest cannot be amended |
| Stop ledger time while no host polls | It misses partial outages, and it would also stop challenge windows of a finished run |
| A rule in the transition | Runs with a version 1 manifest would not get it, and the ledger does not know who is online |
| The leader withholds the seal (chosen) | |

## Decision

A round that has less than 40% of the previous round's contributions at its deadline stays open until
one round length after the hosts have returned, or until it has as many as the largest recent round. Hosts
have returned when the number online has doubled from its lowest value. While no host is online or no
update has arrived, the wait does not start.

- 40% and not 50%: half of a fleet leaving at once is a case that should cost no time.
- The previous round and not an average: a fleet that shrank then loses one round length once.
- Once delayed, the round does not seal when it passes 40%. That would cut off every host that is
  slower than the first 40%.
- A key can double the count from 1 to 2 at will by reconnecting, so at most 12 returns count per round.

An outage that began just after a round's first update defeated the first version of this rule: with 20 hosts
and 3 s rounds on real processes, two rounds in a row had one contribution. The absent hosts still counted as
online, because a presence outlasts its poll by up to 4 s. The next round then expected one contribution, and
sealed on the first arrival. Now the wait does not start for 35 s while most online hosts have neither delivered
nor returned, and only the largest recent count ends it early. The same outages then left all 20 in every round.

Round 1 has no previous round and is not delayed. A new leader starts the wait again.
