# A killed `export` did not resume in a container

**Found by** an independent test of the clients, by a model that had not written the code.

**Symptom.** With `updates` linked to another volume, up to six repetitions failed with "File exists".

**Cause.** Temporary names held the process id, which a container repeats, and `export` [deletes nothing behind that link](export-foreign-files.md).

**Fix.** Every atomic write uses a random name. The killed command's files stay behind the link, because they could belong to another export.

**Test.** `test_killed_writer_with_the_same_process_id_blocks_no_file` in `tests/verify/test_export_safety.py`.
