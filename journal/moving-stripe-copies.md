# Moving a stripe's copy between aggregators: a design, not built

**Problem.** The manifest fixes each stripe's group. A machine can be replaced under its name, but adding or draining one needs a successor run. About 35 modules read the groups from the manifest.

## Proposal

The groups move into the ledger's state, and the manifest only gives their first value. One order, `move_copy(stripe, source, target)`, starts a move. A stripe has one move at a time.

| Phase | Write quorum | Ends when | Entry |
|---|---|---|---|
| Learning | A majority of the old group. The target gets every relay, and counts for nothing | The target reports that it has no incomplete round, which already covers backups, parities and a final snapshot | `promote_copy`, by the leader |
| Joint | A majority of the old group and one of the new, for `stored`, results and held rounds | Every round that had opened at the promotion is final | `retire_copy` |
| Retired | A majority of the new group | The source has deleted the stripe, once the target reports again that it is complete | None |

The target starts as an empty disk does today: it copies the head state, the non-final rounds and then the history, at the priority of repair. No new transfer is needed.

**Why a joint phase.** With A, B, C becoming B, C, D, an upload that was `stored` on A and B is on one new member only. If B then fails, the new majority lacks a confirmed update.
So the old group answers for its rounds until they are final, and finality already needs a majority that holds the round. The members count by the ledger position that they report, so a stale member's vote cannot complete a later quorum.

| Trap | Answer |
|---|---|
| Stripe 0's group keeps headers, fingerprints and the ledger's copy | The target copies the first two before it reports complete. Today a new disk gets no earlier unaccepted headers |
| A member's rank picks who uploads a round | Ranks follow the group at the round's finality. A wrong rank costs a duplicate upload, and no loss |
| Clients have an old group | An aggregator answers `wrong_node` with its position, and the client reads the groups again. The source relays until it is retired |
| A restored ledger predates the move, but the source has deleted its copy | The source deletes only after the `retire_copy` entry is in the archive, and one more round is final. `restore` starts a successor with the groups of its own run file |
| The source is dead | The move proceeds from the other two, and is the same as a replacement |
| The target is dead | `cancel_move` is valid while it learns. In the joint phase, the other two members are a majority of both groups |
| The disk's reservation and the caches assume fixed stripes per process | The target refuses to learn without the space for the stripe. Members must be created and ended while the node runs |

Certificates name no group, so they verify as before. Replay applies the three entries and reads nothing from them.

**Cost, calculated.** A stripe of 100 million parameters has 1.2 GB of state, about 1 GB per unarchived round and 47 MB of backup per archived one. After a month, the backups are 1.4 TB, which is 3 hours at 1 Gbit/s.
With a second bucket or a replicated archive the target may omit them, as a short disk does, and then needs about 15 GB.

**Rejected.** Switching the group at one round's opening needs no joint quorum, but a rollback reopens earlier rounds, whose group may be gone by then.
