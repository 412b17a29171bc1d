# An interrupted `init` of an earlier release left keys behind

**Found** as a lead by an independent test of the owner's commands, by a model that had not written the code.

**Symptom.** After an upgrade, the repeated `init` or `hand-over` left `.incomplete` in the run directory, with a copy of the dataset and, for a hand-over, of the owner's key.
If the interrupted command had begun to move its files, the repeated one refused the directory.

**Cause.** A regression of [the new staging name](staging-directory-name.md).

**Fix.** The commands take that directory over if it has only the entries that they write, and holds a run's URLs, manifest or shards. `fetch` still leaves it alone:
its staged files are public, and have the same names as another program's download.

**Test.** `test_creation_replaces_the_interrupted_attempt_of_an_earlier_release` in `tests/owner/test_creation.py`.
