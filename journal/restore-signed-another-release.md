# `restore` signed another release of a plug-in

**Found by** an independent test of backup and restore, by a model that had not written the code.

**Symptom.** The computer that restored had a later version of the run's plug-in. The command exited with 0, and every running volunteer then exited.

**Cause.** The new manifest takes the installed release's digest, and nothing compared that with the lost run's.

**Fix.** `restore` makes the volunteers' own check first. `--change-release` accepts another release, because the run's may be lost too.

**Test.** `tests/integration/test_plugin_restore.py`.
