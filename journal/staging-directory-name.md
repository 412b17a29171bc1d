# `fetch` and `init` deleted a user's `.incomplete`

**Found by** an independent test of clients, by a model that had not written the code. Both commands deleted an existing `DIR/.incomplete` with all its files, and exited with 0.

**Cause.** They staged their files under that name, which download tools use too.

**Fix.** The staging directory is `.roundledger-incomplete`. Deleting only the command's own entries would still have hit a user's `.incomplete/files` or `shards`.
`export` had the same fault with `.download`, in a directory with only hidden files. It now refuses that directory.

**Cost.** If an earlier release was killed while it moved its staged files, the repeated `fetch` asks for a new directory. `init` [continues](staged-run-of-an-earlier-release.md).

**Tests.** `test_hidden_downloads_of_another_program_are_kept` in `tests/verify/test_export_safety.py`, and
`test_creation_keeps_the_incomplete_downloads_of_other_programs` in `tests/owner/test_creation.py`.
