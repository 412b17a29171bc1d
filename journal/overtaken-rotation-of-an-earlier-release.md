# `submit --sign-again` refused an earlier release's rotation

**Found by** an independent test of the owner's commands, by a model that had not written the code.

**Symptom.** Release 0.2.0 signed `amend keys` and then `amend beacon`, and only the second file was submitted. After the upgrade, `--sign-again` refused the first,
so the leaked replica key stayed valid until the owner repeated the rotation.

**Cause.** A [regression](age-of-restored-rotations.md). `owner/` had no record of the applied beacon, so the command could not tell which beacon was newer.

**Fix.** The age does not matter if the file is the latest rotation of any replica: its chain was created after the last leak, and has never been used. It then replaces an unrecorded
beacon that has an earlier release's number, as it did in 0.2.0. After a later rotation the file's chain may have leaked, so the refusal stays.

| Rejected | Why |
|---|---|
| Skip the file's beacon | 0.2.0 recorded no `--sign-again`, so the applied chain may be from before the leak |
| Compare the modification times of the chains' files | A copy of the directory changes them |

**Test.** `test_overtaken_rotation_of_an_earlier_release_is_completed` in `tests/cli/test_order_outcomes.py`. The original case passes on real processes, with files of 0.2.0 and of an earlier 0.3.0.
