# Replacing the replicas one by one lost the invite count

**Found by** the model that added the count. It was later shown on real processes.

**Symptom.** After 396 indexes and the documented replacement of each of five replicas, an old copy of a plug-in run's directory issued index 0 again.

**Cause.** The count is a file beside the ledger, and only `invite` wrote it.

**The attempt, undone.** In 75426d38, a replica asked every peer for its count at each start, and `roundledger_replica_uncopied_entries` waited for that. The count then survived on real processes.
But the new messages shifted the simulator's random draws, and three tests failed. There was no time to remove their causes, and they were not to be loosened, so the copy was removed.

| Test | Cause | Failures over other seeds with the copy, the test's own included |
|---|---|---|
| `test_slow_hosts_lose_no_slot_when_a_machine_fails` | A host without a measured latency waited 10% of a round for a delta from the silent machine, in a round that the failover had shortened by 6%. It needs 85% | 1 of 40 |
| `test_followers_return_to_the_latest_ledger_from_a_rejected_one` | The host had a request at each replica when all lost power. It retries after 20 s, and the test allows 10 s | 3 of 16 |
| `test_fetch_selects_by_finality_and_audit_coverage` | Its new session saw the round as still sealed, probably at a follower | 1 of 30, and 2 of 30 without the copy |

None of these causes is in the copy, so all three remain for other draws.

Continuous gossip was rejected: a command's reservation would reach a replica before the command does, and be refused there as another's.

**Open.** `tests/replica/test_invite_counts.py` is expected to fail. The next `invite` from a current directory stores the count again.

**A related fix.** `reinstate` and `pardon` with `--output` did not ask for the count, and called another computer's invite never issued. They now ask
(`test_reinstate_knows_the_invites_of_another_computer` in `tests/owner/test_restore_limits.py`).
