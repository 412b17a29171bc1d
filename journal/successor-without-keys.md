# A claim waited for ever at a successor that inherits no key

**Found** by a model that was fixing the volunteers' refusals, from reading. If every key of a run was revoked or convicted, its successor answered each claim with `unavailable`, and the volunteer retried for ever.

**Cause.** `hand-over` and `restore` wrote no `keys/invites.bin` for an empty list. A replica without that file refuses nobody, because a refusal is final and another replica may have the file.

**Fix.** A successor's directories always get the file, and a replica tells an empty list from a missing or foreign file. A successor that an earlier release created without the file still waits.

**Test.** `tests/owner/test_empty_inheritance.py`.
