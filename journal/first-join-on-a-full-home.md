# A first `join` failed on a full home directory

**Found** as a lead by an independent test of clients, by a model that had not written the code. `join` exited with 1 instead of using `./roundledger-state`.

**Cause.** The choice of the state directory tested only permissions.

**Fix.** It also writes one byte to a temporary file. A directory that already holds the key is still chosen first.

**Test.** `test_key_skips_a_directory_on_a_full_disk` in `tests/cli/test_volunteer_environment.py`.
