# What a restore leaves open

The documents admitted these limits. The open one has a test in `tests/owner/test_restore_limits.py` that is expected to fail.

The [repeated invite index](restored-invite-indexes.md) has its own entry.

**An old backup certifies other checkpoints.** This entry concluded that no fix exists, which [was wrong](holding-a-restored-ledger.md). Take a backup after final round n, and two histories. In the first, every
machine is lost at once. In the second, round n + 1 becomes final, and then every machine is lost. The restored nodes have the same bytes in
both, and get the same requests from new volunteers. A restore must continue the run in the first, so it does in the second, with
whatever contributions arrive now. `verify` and `export` report the fork.

| Idea, not built | Why it does not remove the fork |
|---|---|
| Recognize restored files by their inodes, as `invite` does | That shows the restore, but not which history came before it. An invite can skip indexes, but a round cannot skip numbers |
| A volunteer presents a later certificate | It would stop the fork while such a volunteer is online. None has to be, and a new one has no certificate |
| The archive as a witness | It is one already: aggregators refuse a ledger that contradicts it. It is optional |
