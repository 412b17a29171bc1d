# A lagging follower stayed on wrongly restored replicas

**Found** by an independent test of restores, by a model that had not written the code. An aggregator or referee that had been down since
before a backup, or had an empty disk, started while the replicas ran on that backup. With their latest directories back, it reported
`ledger_forked` for good.

**Cause.** The replicas refused clients, but still sent entries to a follower whose anchor they contained. It advanced that anchor.

**First fix.** A ledger that a majority of a group contradicts sends no entries. That left a follower that starts before the others.

**Second fix.** A log forks only at a `Rejoin`. An anchor that passes one is *unverified*, and the follower stores the previous anchor
beside it, until a replica answers `check_anchor` with "verified". It presents the unverified anchor like any other. It returns to the
previous one, and restarts, only if a ledger that rejects it contains the previous one and is accepted by a majority of each group.
That ledger takes requests whatever this follower does, so its return confirms nothing new. At the restart, an aggregator still
compares its stored final rounds with the ledger.

| Rejected option | Why |
|---|---|
| Send no entries until the ledger is verified | One absent group would keep every follower from the ledger after a cold start |
| Store no anchor until then | An unverified ledger can log a verdict or finalize a round. A later restore would lose that unnoticed |
| Drop any anchor that an accepted ledger rejects | The only node that was not restored would give up its evidence |

If a majority of one group has followed each of two ledgers, neither is accepted. Either may hold verdicts that the other lacks,
so the run waits until the operator deletes one side's `ledger.anchor`.

**Cost.** `ledger.anchor` has format version 2; version 1 is read as verified. A follower makes one more call after each poll while its
anchor is unverified, normally once per start of a replica.

**Tests.** `test_lagging_follower_does_not_stay_on_wrongly_restored_replicas` in `tests/client/test_restores.py`: 6 of its 16 cases fail without
the second fix. The two tests after it show when a follower keeps its anchor. On real processes, the aggregator and the referee stayed out
before, and now return, convict a faulty host and leave a run that replays.

**A bug in the second fix.** Simulator seed 74 showed a restarted replica that answered `check_anchor` with a stale position. Only a serving
one answers now: `test_replica_that_does_not_serve_checks_no_anchor` in `tests/replica/test_stale_nodes.py`.
