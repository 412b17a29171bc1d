# Three leads on clients

**Found** as leads by independent tests of clients, by models that had not written the code. Each was reproduced by its test, not on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A NumPy integer as a round number raised `TypeError` | Requests encode only Python's integers | `Reader`, `Selection` and `export_run` convert them, which also prevents an overflow while paging | `test_numbers_may_be_numpy_integers` |
| On a slow link with an initial burst, every load from the dataset mirror timed out | The first, fast record restored 16 parallel reads, which the timeout halved to 8 again | The slowest read of a load sets the number, and a timeout halves the number that the load began with | `test_burst_of_a_slow_link_does_not_restore_the_parallel_reads` |
| A successor that took over the old run's servers was not found if those had moved since the invite | Only the invite's URLs were tried | The saved URLs are tried too | `test_successor_is_found_at_urls_that_have_moved_since_the_invite` |
