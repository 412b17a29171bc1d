# When the archive's copy counts

## Problem

Three faults of release 0.1.0 had one cause: it believed whatever the store had just answered.

- A power cut of SeaweedFS and all servers lost a final round. The store had acknowledged and served
  the objects unsynced, and every member had deleted its copy. Nothing noticed.
- With the store down, a rollback stopped all commits. Rounds were archived up to the newest snapshot,
  the rollback abandoned that snapshot, and the replay from the older one needed the archive.
- Every member read every block back: 34 TB a day at 1.2 billion parameters, and half of all inbound
  traffic. A throttling store was retried every 200 ms.

## Proving durability

S3 has no call that syncs, and none that says whether an object is synced.

| Option | Verdict |
|---|---|
| Read the object back | That was the released rule. The page cache answers. |
| Require a store that syncs each write | SeaweedFS does not by default, and a wrong setting would lose data silently. |
| See the object again after 60 s | Not enough: another member may have uploaded it again a second ago, after a loss. |
| See the same ETag and modification time again after 60 s (chosen) | Linux writes dirty pages back within 35 s by default. It costs two thirds of a round of disk at 90 s rounds. |

This is evidence, not proof: a store that holds writes longer needs a larger `archive_durability_ms`.
A scrubber is therefore the second line.

## Verifying once

The store checks an MD5 at the upload, and the object's metadata holds its BLAKE3 digest. Every member
compares that digest with one of its own bytes, so a wrong value in the uploader is caught. The check is a
GET of the last 64 bytes, not a HEAD, because a store can lose its data and keep its metadata. A block now
costs a member two or three small requests instead of 4 MiB. A store whose ETag is no MD5 gets one read-back
by the uploader. The first backoff was shared by all requests; by reading, a full store would have reset it at
every successful read, so reads, writes and deletions each have their own.

## Repair

A separate path that re-executes and uploads single blocks was the first plan. Instead, a lost block marks
its round as damaged. The existing path then copies the round back to the disk, checks its sum against the
commit, has only the missing batches re-executed, and archives it again under the same durability rule. That
downloads a whole stripe of the round for one block, but also heals a wrong digest in an index.

## Rollback without the archive

A round's updates now stay until a *final* snapshot covers it, or its sum is stored
([resumming.md](resumming.md)). Without the sums, a disk would hold twice the non-final rounds.

The simulator's `archive` feature cuts the store's power and stops it. 24 of 40 seeds failed before these
changes, and none of them after.
