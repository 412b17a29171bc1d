# A restore lost the withdrawal of an earlier round

**Found by** the fix of [unsigned answers](unsigned-answers.md), as its remainder. An independent test of the clients, by a model that had not written the code, then showed it on real processes.

**How it showed.** The owner withdrew round 2 after the last backup, and restored the run from a later round. Volunteers brought the withdrawal to the successor, and `verify --url` of round 2 still exited with 0.

**Cause.** The successor logged only the withdrawals that include the round that it continues, because every withdrawal in its certificates taints its own checkpoints.

**Fix.** Under revision 3, the ledger keeps the others beside the status. A reader of another round than the continued one asks for them in a ledger notice with its nonce, which repeats the requested ancestor.
On real processes, round 2 now gives 3 before and after the successor's first final round. Round 3 and the successor's checkpoint give 0.

**Rejected.** The former expected failure asked for such a withdrawal in the certified status. Released readers would then refuse every checkpoint of the successor, and a new field there would make its certificates unreadable for them.
Its replacement checks what a reader is told, for the withdrawn round and for the others.

**Cost.** One more signed request for such a round, and one entry for each such withdrawal. A successor that still runs 0.4.0 cannot answer it, which gives status 5.

**Tests.** `test_successor_shows_a_lost_withdrawal_of_an_earlier_round` and `test_revision_3_logs_a_withdrawal_that_omits_the_continued_round`.
