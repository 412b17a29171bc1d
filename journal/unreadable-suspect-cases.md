# One unreadable file left a referee ready but idle

**Found by** reading, in an independent test by a model that had not written the code. A simulated cluster reproduced it.

**Symptom.** While `suspect-cases-1` could not be opened, the referee settled nothing, and reported no problem. A repair that found a fake hung.

**Cause.** The referee read the file before it scheduled any job, retried without end, and held the file's write lock meanwhile.

**Fix.** It reads the file beside its other work, and reports `cases_unreadable` after 5 s. New cases stay in memory until the read succeeds, so that no write replaces unread ones.

**Test.** `test_unreadable_file_delays_no_other_case_and_is_not_overwritten` in `tests/referee/test_suspect_cases.py`.
