# Replacing the replicas one by one lost the invite count

**Found by** the model that added the count. It was later shown on real processes.

**Symptom.** After 396 indexes and the documented replacement of each of five replicas, an old copy of a plug-in run's directory issued index 0 again.

**Cause.** The count is a file beside the ledger, and only `invite` wrote it.

**Fix.** At each start, a replica asks every peer for its signed count until that peer has answered, and keeps the highest. That also covers an old disk.
`roundledger_replica_uncopied_entries` is at least 1 until every unsuspended peer has answered, so the documented test of a replacement includes the count.

Continuous gossip was rejected: a command's reservation would reach a replica before the command does, and be refused there as another's.

`reinstate` and `pardon` with `--output` had a related gap: unlike `revoke`, they did not ask for the count, and called another computer's invite never issued. They now ask too.

**Tests.** `tests/replica/test_invite_counts.py`, and `test_reinstate_knows_the_invites_of_another_computer` in `tests/owner/test_restore_limits.py`.

**Cost.** One request per peer at a start, and one per second to a peer that is down. If one is down, the metric stays at 1 until its suspension.
