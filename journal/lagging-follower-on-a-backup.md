# A lagging follower stayed on wrongly restored replicas

**Found** by an independent test of restores, by a model that had not written the code. An aggregator or referee that had been down since
before a backup, or had an empty disk, started while the replicas ran on that backup. With their latest directories back, it reported
`ledger_forked` for good.

**Cause.** The replicas refused clients, but still sent entries to a follower whose anchor they contained. It advanced that anchor.

**Fix.** A ledger that a majority of a group contradicts sends no entries.

**Open.** It still happens if that follower starts before a majority has contradicted the ledger. Deleting its `ledger.anchor` recovers it.
Sending nothing until the ledger is verified would close that, but one absent group would then keep every follower from the ledger
after a cold start. No attempt was made.

**Test.** `test_lagging_aggregator_does_not_stay_on_wrongly_restored_replicas` in `tests/client/test_restores.py`. One case is expected to fail.
