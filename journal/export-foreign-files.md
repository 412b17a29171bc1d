# `export` deleted other files through a link

**Found by** an independent test of verification, by a model that had not written the code. An export whose `snapshots` was a
link to a user's directory lost every `*.bin` there.

**Cause.** Cleanup globbed `*.bin` and followed links. The ledger's staging directory and the in-place erasure of
shards followed them too.

**Fix.** `export` refuses any symbolic link before it writes, and deletes only names of its own patterns.
Refusing all links was the first idea, but users move `updates` to a larger volume. That one link stays allowed,
and `export` only adds files behind it: a file with the right name may belong to another export.

**Tests.** `tests/verify/test_export_safety.py`.

**Cost.** A damaged file in a linked `updates` must be deleted by hand. Other links need a bind mount.
