# A power cut after a deployment left empty node directories

**Found** by an independent test of the core, by a model that had not written the code. It shut down ext4 within 30 s of the manual's `tar`. All eight nodes
then exited at each start, because `node.toml`, `manifest.bin` and the keys were empty.

**Cause.** Neither `tar` nor `pip` syncs its files.

**Fix.** The manual's commands for installing, upgrading and changing node directories include `sync`.

**Test.** The original case passes. `tests/integration/test_operations_manual.py` checks only that the commands have that line.
