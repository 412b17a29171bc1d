# Exchanged update files of release 0.2.0 were served

The README listed this rest of [swapped-round-files.md](swapped-round-files.md). Those files have no last record that names their round, so a member served another round's
or a peer's file as its own.

**Fix.** The first read of such a file, by a client, the archiver or the scrubber, adds its updates and compares the sum with the commit. For an upload segment it also compares each
record's label with the ledger's headers, because a peer's order has the same sum. A file that passes gets its trailer, so this happens once. A damaged trailer is replaced in the same way.

| Option | Why not |
|---|---|
| Check every file at the first start | The node would read its whole disk before it counts |
| Mark a foreign file on the disk | A wrong value in memory, or files that the operator exchanges back, would stay refused. The result is cached for one scrub interval instead |
| Require ascending host indexes instead of the ledger's digests | Two hosts with the same update share one record |
| Refuse a file whose sum cannot be computed | One damaged record would hide the intact updates from repair. Such a file is reported for repair, and read meanwhile |

**Cost.** The first read of each old file waits until the whole file is read. **Tests.** The last four of `tests/aggregator/test_swapped_files.py`.
