# Records that moved to another index

Found by an independent test of storage, by a model that had not written the code. A second such test
found the same harm after read errors.

## How it showed

One replica's segment of final rounds vanished while it ran. From then on it answered `/v1/rounds/1` with
round 14. A replacement copied those records, and the two certified the wrong round. Four seconds of
`EIO` from `pread` had the same effect, with no file missing.

## Cause

`RecordLog` trusted the offsets in its memory, created the missing file, and appended at offset 0. After a
repair it scanned the file again, and took a scan that ended at a read error for the file's content. No
reader compared a record's round number with its index, and nothing read the stored rounds unasked.

## Fix

- Before it appends, `RecordLog` compares the file's size with its offsets, and gives lost records
  placeholders. A rewrite returns the offsets that it wrote, and a short scan is not cached.
- A rewrite first reads its own file back. While every read fails, it therefore discards nothing.
- Every read of a final round or a log entry checks the number inside the record. This also heals the
  shifted records that release 0.2.0 has stored.
- A copy from a peer must have the requested round number, and the `Rejoin` nonce that the own log has at
  the round's finalization, so that no round of [another history](lost-and-forked-ledgers.md) is stored.
- A scrubber reads 32 rounds every 2 s.
- The background copies of a replacement go on past an entry or round that no peer has, and retry it.

A read error on one file alone still looks like a bad sector. A repair then marks that segment's other
unreadable records as damaged, and they are copied from peers.

## Read errors during a start

An independent reading of the code found that recovery also took a read error for damage, and truncated the log there. Three
replicas on one volume then lost the same committed entries, as the test shows. A start now waits while reads fail. After
30 attempts it treats one file as damaged, so that a bad sector costs 30 s and no operator. With two unreadable files it keeps
waiting, because that is an outage or a disk to replace.

## Tests

`tests/consensus/test_read_errors.py`, `tests/storage/test_record_log_positions.py`, `tests/replica/test_history_positions.py`.
