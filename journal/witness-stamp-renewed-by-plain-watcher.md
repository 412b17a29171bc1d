# A plain watcher made a copy of a witness's directory pass as the original

**Found by** an independent test of verification, by a model that had not written the code.

**How it showed.** `watch --witness` refused an old copy of its directory. After one `watch --once` on that copy without `--witness`, it started without `--moved`, and its key cosigned a second
checkpoint of a round of a forked run.

**Cause.** Only a witness checked the directory's [stamp](copied-witness-directory.md). Every watcher loaded the last batch of cosignatures from `progress.bin`, and renewed the stamp before it
wrote that batch again.

**Fix.** Only a witness writes cosignatures and renews the stamp. A plain watcher carries the stored batch along unchanged. Refusing a plain `watch` on a witness's directory was the alternative,
but that is how an operator looks for a fork without signing. It costs nothing.

**Test.** `test_plain_watcher_does_not_renew_the_stamp_of_a_copy` in `tests/watch/test_commands.py`.
