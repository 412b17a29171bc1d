# An open fault of wrong plug-in installations

**Found by** an independent test of the latest fixes, by a model that had not written the code, on real processes.
The test is expected to fail.

| Symptom | Cause | Attempt | Test |
|---|---|---|---|
| A volunteer was convicted after an optional package was uninstalled before its first import | A failed search for a top-level module raises no event | Watching `sys.path` also stopped the signing when the same release was installed again, so it was not kept | `test_search_for_a_removed_top_level_module_gives_no_result` |
