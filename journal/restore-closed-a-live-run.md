# `restore` closed a live run, and replaced a closing statement by an older one

**Found by** an independent test of backup and restore, by a model that had not written the code.

**Symptom.** Two of three replicas waited for the third after a power cut, with 8 final rounds. `restore` closed the run at round 1, and the run later went on.
In a second case it overwrote the statement of `retire`, so that a withdrawn round verified with exit status 0, and the genuine last round as a fork.

**Cause.** A replica's reply `unavailable` has the same type as a failed connection. And closing statements were no source.

**Fix.** Any reply of a replica of this run refuses the command, unless a replica reports a held ledger. Only a node's own error has a position. The command asks again just before it
signs, and also refuses if the archive has got another ledger segment since it was read. No option overrides this: the owner can stop the replicas, whose data is then a source.

A statement in a run directory, a backup, a checkpoint or a file of its own gives its certificate, advisories, withdrawals, convictions and verdicts. The new statement has their union.
`update_closing_file` never replaces that of a retired run, and `backup` copies it.

**Cost.** A second `restore` with fewer sources needs `--round`, because the first one's statement names its last round. `test_restore_from_archive.py` asserted the former behaviour,
and now asserts that statement. With silent replicas the command waits 15 s twice.

**Tests.** `test_replica_that_waits_for_a_quorum_keeps_the_run_open`, `test_retired_run_can_move_and_its_statement_survives_a_restore`, `test_run_whose_archive_grows_is_not_closed`,
and the property in `tests/owner/test_restore_history.py`.
