# Moving a stripe's copy between aggregators

**Problem.** The manifest fixed each stripe's group. A machine could be replaced under its name, but adding or draining one needed a successor run, with a new URL and a download of the weights by every host.

## Options

| Design | Verdict |
|---|---|
| Switch the group at one round's opening | Rejected: a rollback reopens earlier rounds, whose group may be gone by then |
| Learner, joint quorums, retirement (the first design) | Not built. It has three phases, and two quorums for each write, result and held round. Every relay has a fourth receiver at the priority of rounds |
| Learner, then one switch, and the source stays a source of repair | Built |
| One order per move, with `cancel_move` | Rejected: the owner's command must live for hours, or be repeated. One order with all planned groups also covers cancellation |
| Restart an aggregator whose stripes change | Rejected: when three machines grow to five, all three release at about the same time |

## Why no joint quorum

The first design reasoned from consensus: with A, B, C becoming B, C, D, an update that was `stored` on A and B is on one new member only. But no aggregator decides anything from a quorum's
silence that a referee or a digest does not check, so quorums need not intersect. The update only has to stay on two disks. A therefore keeps its copy, and the others keep asking it, until D holds
every round that had opened at the switch, and that round is final. A node that admits an update of a later round has applied that round's opening, and thus the switch, so no stale writer reaches further.
Any majority of the old group, without A and with D, is a majority of the new one.

Three things did rely on intersection, and each has its own step:

| Reliance | Step |
|---|---|
| "A majority lacks this backup or update" | A conclusion needs answers from all sources but the tolerated number, where sources include the leaving members and exclude the learner |
| Two headers of one slot meet on stripe 0's group | Each node forwards its kept headers again when that group changes |
| The owner writes and reads the hashes of excluded data on majorities | A write is confirmed after a read barrier. A new member copies before it answers |

The learner gets no relays. It repairs at the lowest priority, and its share of the open round arrives a little later.

## Wrong guesses

- "Complete" could not be the existing metric of incomplete rounds: that includes the open round, so under load it is rarely 0. The report covers the rounds up to a number that the ledger fixes.
- Reverting a move whose new member dies fails if the source is dead too, which is the usual reason for a move. A move therefore carries a list of leaving members to the next target.
- The client first adopted the position of a `wrong_node` reply. Such a reply can come from another run, whose position would have barred the client from every node.
- Deleting a stripe file by file can leave a result file without its backup. If the stripe then returned, that round would count as complete. The directory is renamed first.

## Clients

A target takes the source's position in its group, and a client addresses positions. It reads the groups only after a `wrong_node`, or before it retries a suspect member. A run without moves thus
costs no request, duties carry no groups, and the clients that preferred the source are exactly those that go to the target.

## Cost

Calculated: a stripe of 100 million parameters has 1.2 GB of state, about 1 GB per unarchived round and 47 MB of backup per archived one. After a month, the backups are 1.4 TB, which is 3 hours at 1 Gbit/s.

## Later runs

All are single runs on four cores of a shared machine, and none had a violation.

| Run | Goodput |
|---|---|
| `machine-changes.toml`, seeds 11, 12 and 13 | 0.982, 0.980 and 0.984 |
| Seed 13 before that, beside other tests on the same cores | 0.941 |
| 38 rounds with 90% lean clients, seed 14 | 0.985, and 0.817 beside a second cluster on the same cores |
| 100 million parameters in two stripes, six hosts, 15 s rounds: one machine replaces another, with crashes and a rollback | 0.938, from longer rounds alone |

In the last, no aggregator's resident memory exceeded 1,731 MiB, where `plan` stated 2.4 GB. No limit was enforced.
