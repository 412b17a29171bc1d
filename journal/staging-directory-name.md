# `fetch` and `init` deleted a user's `.incomplete`

**Found by** an independent test of clients, by a model that had not written the code. Both commands deleted an existing `DIR/.incomplete` with all its files, and exited with 0.

**Cause.** They staged their files under that name, which download tools use too.

**Fix.** The staging directory is `.roundledger-incomplete`. Deleting only the command's own entries would still have hit a user's `.incomplete/files` or `shards`.
`export` has a `.download`, but refuses a directory that is neither empty nor an export.

**Cost.** If an earlier release was killed while it moved its staged files, the repeated command asks for a new directory.

**Test.** `test_creation_keeps_the_incomplete_downloads_of_other_programs` in `tests/owner/test_creation.py`.
