# No aggregator vouches for another

## Problem

The member that received an update verified it, and sent its peers the bytes with the record's checksum.
One bit that flipped after the verification therefore damaged all five copies. Every member summed the same
wrong bytes, and wrong weights became final. A miscomputed delta was stored with a valid checksum for good.
Replicas that all restarted empty made the aggregators overwrite final rounds.

## What is checked

| Bytes | Checked by each member against |
|---|---|
| A relayed, fetched or re-executed update | The Merkle root in its header. Records now hold the proof |
| A delta, when it is stored, read or scrubbed | The committed digest |
| A copied final round | The committed sum, and the codec's canonical form, because a sum ignores padding |
| The block digests of an archived round | Two members, or the archive's own index |
| A header that would prove equivocation, refuse a host, be adopted or be re-executed | Its signature |
| A stored commit | The ledger, once per process |

The order matters. A member computes the record's checksum *before* the digest. A flip before the digest
is refused, and a flip after it fails the checksum at the next read. In the other order, a flip between the two
is stored as intact.

| Option for relayed updates | Verdict |
|---|---|
| Hash in the background, before confirming the round for finality | A wrong sum would already be committed, and would need a rollback without an offender. |
| Hash before the vote (chosen) | It is on an upload's path, but not between seal and commit. |
| Also verify each relayed signature | Not needed: a wrong header harms only when it is used, and each use checks it. |

## Cost

One stripe of 25 million parameters has payloads of 409 kB. Process time per payload, on a busy machine:
0.19 ms for the digest and 0.04 ms for the checksum, against 4.4 ms to add it and 2.8 ms for the one member that
validates it. With three copies, the checks add 3% to that work.

## What the simulator found

A wrong round number in a cached state was written to a snapshot, and outlived restarts. States and snapshots are now
compared with the ledger. A wrong round number in a relayed header created a file for round 2^30, from which the next
start searched downwards. After both fixes, 800 seeds with one wrong value in an aggregator passed.

## A ledger that starts again

A ledger that ends before the disk's last final round, or has another one, stops the aggregator. One wrong
digest in a stored commit must not, or a flipped bit would need an operator. Two histories differ in nearly all
of a result's four digests and a flip in one, so two differing digests are a contradiction and one is damage.
Asking the group instead would be wrong: replicas and aggregators share machines, so a majority may have lost
the same mounts. If every disk is empty, only the archive knows, and it is asked for round 1.
