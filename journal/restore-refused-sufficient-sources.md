# `restore` and `backup` failed although their sources sufficed

**Found by** independent tests of backup and restore, of storage and of other systems' field reports, by models that had not written the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two replies of 503 crashed the restore of a large model | One client's locks were used in several event loops | A client for each loop | `test_throttled_reads_are_repeated_in_every_derivation` |
| The archive was read with a removed aggregator's revoked key | The first `node.toml` by name was taken | Each bucket of each run directory is read, with each present aggregator's key in turn. The error names the files | `test_each_present_aggregators_key_is_tried_and_no_removed_ones` |
| `--round` refused a round that an export or the archive held | Only certified rounds were offered, and only archived states were a start | The ledger up to a later certificate describes the round. An export yields any round, and the archive also starts from a backup's state or the initial one | `test_export_gives_a_round_before_its_certificate`, `test_restore_from_archive.py` |
| A retired run could not be moved | `continue` refused any `closing.bin` | Only that of a restore | `test_retired_run_can_move_and_its_statement_survives_a_restore` |
| `backup` refused a new ext4 volume | It counted `lost+found` | `list_visible_paths` | `test_backup_on_a_new_volume_replaces_the_run_directory` |
| With only a backup, the owner could not invite, add a server or replace a key | It lacked `peers.pem`, `ca.pem` and the node orders, and the dataset in a node's directory | They are copied, and a new aggregator takes the backup's dataset | The same |

An independent test of the operator's tools found that only the first argument's archive was read, which closed a run at round 7 of 61. The successor now also takes the buckets, their keys
and the revoked certificates from every directory (`test_successor_has_the_archive_and_the_revocations_of_a_further_directory`).

A backup still has no replica's keys, so `servers add replica` asks for the directory of any replica.

**Cost.** A round without a certificate takes one more replay of the ledger for each use.
