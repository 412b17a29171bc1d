# What a restore leaves open (K25)

The documents admitted these two limits. I looked for a fix of each, and found none that keeps the design. Each has a test
in `tests/owner/test_restore_limits.py` that is expected to fail.

The [repeated invite index](restored-invite-indexes.md) has since been fixed.

**An old backup certifies other checkpoints.** A cluster that is restored from a backup has exactly the bytes of one that was
merely stopped at that moment, and that one must continue. Only an outside witness can tell them apart. A volunteer could present a
later certificate, but none needs to be online, and a new volunteer has none. `verify` and `export` report the fork.
