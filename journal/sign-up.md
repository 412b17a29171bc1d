# Sign-up links, names and what a successor inherits

## Problem

Every volunteer needed a secret that the owner delivered by hand. A user's trial of a hand-over lost all credit, and voided 593 unredeemed invites.
An open door is no answer, because admission is the only defence against many keys of one party.

## Decision

A link's key gets an ordinary invite, which is derived from the link and the key. Revocation, verdicts, state directories and succession therefore have no second kind of participant.

| Question | Answer | Rejected |
|---|---|---|
| Where does a link exist? | In its token, signed offline. The ledger learns it from its first enrollment | An order that opens it. Unredeemed invites are in no ledger either, so a successor would have needed two mechanisms |
| Where does an application wait? | In each replica's memory. The applicant sends it to all, and renews it | In the ledger: a flood would stay for good. On the replicas' disks: a flood would compete with the log's syncs, for data that its sender can produce again |
| What is an approval? | The enrollment itself. The application already has the applicant's signatures, so the owner adds one | A signed invite that waits for the applicant, which would need durable storage too |
| What is a refusal? | The existing revocation of an unredeemed id | A new order |
| Who signs a party's invites? | A key of that link | The operator's key. A leaked, revoked link holds it, and could have used the party's next link from the ledger |
| Whose clock ends a link? | The receiving replica's | Ledger time, which stops in outages and starts again in a successor |
| How do unredeemed invites carry over? | An invite names the run that it is signed for. The successor's first orders list the ancestors' run ids and every spent id | Signing them again: `invite` is offline, and keeps no list |
| Where does inherited credit live? | In those orders | In each inherited invite. A volunteer who has left would have vanished from the rankings |
| Where do names live? | In ledger entries, at most 32 per key | Beside the ledger, where they could be erased, but would need their own replication and backup |

The run ids come in the last order, so an incomplete inheritance admits no old invite.

## A flood

`python -m benchmarks.sign_up`: 600 hosts in 5 s rounds and three replicas, all on four cores of a loaded machine, and valid applications from 100 addresses.

| Limit | Connections | Replies per second | Replicas' cores, quiet and flooded | Accepted updates | An honest application |
|---|---|---|---|---|---|
| 200 verifications per second (300 hosts, one run) | 900 | 15,448 | 0.41, 2.76 | 100% | 45 ms |
| 400 requests per second, and 8 s of delay beyond | 3,000 | 503, 524, 542 | 0.54, 0.71; 0.55, 0.72; 0.56, 0.74 | 100% | 6, 8, 7 ms |

The first guess was that only signatures cost anything, and that renewals need no limit. Replayed ones took 2.3 cores. The entries per round are the same with and without a flood (59 to 64).
The queue of 12,694 keys was listed in 2.1 s, and approved in 34 s, while 99.75% of the updates were accepted.

## 20,000 keys

On the same cores, a party's link enrolled them in 47 s, and their names took 56 s. The successor's first orders have 1.4 MB.

`hand-over` was stopped after 333 s, in which nobody trained. It made two requests per key, and a replica loaded 1 MiB of entries to answer each request for one. With reads of neighbouring entries, it takes 16 s, most of it for signatures.

## What the change broke or exposed

- A replica without `invites.bin` logged the new first orders, which superseded the inherited probations. `restore` already had that fault. All first orders are now in one file.
- An invite whose enrollment a restore loses is valid again, under another index. A verdict of the lost run named the old index, so it now follows the invite's id.
- The first reader of the approval file took the first word of each line. A line break in an applicant's own `problem` could have smuggled another id into it.
- The new simulator seeds found a host that never hedged its downloads from a paused aggregator.

## Open

- Keys of one machine from a public link are separate operators. The applicant's signature fixes the operator before the owner sees it.
- A record file has at most 16 MiB, so a successor inherits at most about 90,000 keys, or 40,000 if all have the longest names.
