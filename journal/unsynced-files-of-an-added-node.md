# A power cut emptied an added replica's beacon key

## Problem

An independent test of the replicas, by a model that had not written the code, cut the power of an ext4 volume within 30 s of `servers add` and `servers promote`.
The new replica's `keys/beacon-*.key` had 0 bytes, so it exited at every start, and the other three waited for it.

## Cause

`_copy_shared_files` copied with `shutil.copy` and linked with `os.link`, and synced neither files nor directories. The same lines copy the dataset, the archive's secret
keys, inherited invites and closing statements.

## Fix

Copies go through `replace_file`, like every other file of the node. Each directory with links is synced once. Both happen before the order is signed.

**Test.** `test_every_file_is_synced_before_the_order` in `tests/owner/test_node_directories.py` records every synced inode, and compares them with the whole directory.
