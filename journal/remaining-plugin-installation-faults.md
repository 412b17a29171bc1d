# Three open faults of wrong plug-in installations

**Found by** an independent test of the latest fixes, by a model that had not written the code, on real processes.
Each test is expected to fail.

| Symptom | Cause | Attempt | Test |
|---|---|---|---|
| After `data remove`, a restarted referee with a wrong dependency convicted every honest volunteer | `_iterate_references` skips all rounds before the latest exclusion, and after the first final round the guard takes the lack of a reference for a pass | None. Skipping only the slots that read removed data is left to try | `test_referee_with_a_wrong_plugin_release_convicts_nobody_after_a_removal` |
| A volunteer was convicted after an optional package was uninstalled before its first import | A failed search for a top-level module raises no event | Watching `sys.path` also stopped the signing when the same release was installed again, so it was not kept | `test_search_for_a_removed_top_level_module_gives_no_result` |
| While the referee failed its self-test, `hand-over --round` built on a fake, and `data remove` erased that fake's data | [The wait for verdicts](due-rechecks.md) ends at any `program_mismatch`, also a repairable one | None. Exempting only the conviction guard's mismatch is left to try | `test_hand_over_waits_for_the_verdict_of_a_referee_that_fails_its_self_test` |
