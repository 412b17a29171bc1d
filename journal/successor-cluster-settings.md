# A successor's servers differed from the old run's

**Found by** independent tests of the operator's tools, by models that had not written the code. Both were reproduced on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An edit that the old run had ignored gave its successor one replica and one copy | The draft still took the name, the counts, the number of machines, `own_certificates` and `dataset_url` from the old `run.toml` | They come from the manifest and `urls.toml` | `tests/owner/test_successor_cluster.py` |
| After the old run had ended, the new aggregators exited with "cannot read keys/archive.secret" | The draft copied the relative `secret_key_file`, and nothing copied the file | `hand-over` copies it from the old aggregators' directories. If only the servers have it, it names each node that needs it | `test_successor_gets_the_secret_key_file_of_the_archive` |

An independent test of these fixes found two gaps. The draft still followed an edited `referee_count`, and lost machines that had only an aggregator
(`test_draft_keeps_the_referees_and_the_machines_without_a_replica`). And the secret was copied although the draft named another store or access key, which must now match.
