# The archive holds what a restore needs

**Problem.** After the loss of every server, a run could only return to its last backup. The archive had all later rounds, but nothing said that they were final,
who had been convicted or what had been excluded since, and a checkpoint took a replay from the backup.

| Question | Options | Choice |
|---|---|---|
| Later verdicts | Cosigned convictions and the owner's orders; the whole ledger state per round; the ledger's entries | The entries. They also give the enrollments, keep the lost history replayable, and cost the aggregator no encoding of its state |
| The checkpoint | Replay from the initial weights or the backup; archive states | One state per stripe and 32 rounds, of which two stay. At 1.2 billion parameters, one day of replay would download 11 TB, and 32 rounds 0.4 TB (calculated) |
| Finding the end | A mutable pointer; listing; names that follow from the content | A segment is named by its first index, and none crosses a multiple of 4,096. Writers never list, and a reader starts anywhere with few requests |
| Who writes | Replicas; aggregators | Stripe 0's group, which has the credentials. Its first member writes within a second, and the others check 15 and 30 s later |

A mutable pointer was rejected because nodes from an old backup would overwrite it, and one power cut of the store could lose both its versions.
Segments with boundaries that every member computes alike would need each entry decoded. Instead, two writers may cut differently; their chains meet again at the next span.

Restored nodes could still append their own history to the lost one. A member therefore compares the last entry of a segment that it did not write with its own
ledger before it continues, and otherwise reports `archive_conflict`.

The store may lose recent writes, so each member follows the ledger twice, the second time after `archive_durability_ms`. Entries count only if two replicas agree on them.

**A trap in the simulator.** Its check of P1 accepted any bytes in the archive as durable. With the ledger there, it would have excused a replica that lost an entry. It now counts only a stripe's objects.

**Duplicates.** Every member used to upload each delta at once. A store with one write per key and second answered 429, and a versioned bucket kept the duplicates. The members now take turns.

**Tests.** `tests/aggregator/test_recovery_archive.py`.
