# `amend keys` in another copy of the run directory locked out added nodes

## Problem

An independent test of the operator's tools, by a model that had not written the code, added a replica in one copy of the run directory and ran `amend keys` in another.
The command succeeded, and after the deployment no round became final.

## Cause

The second copy had learned of the replica in `urls.toml`, but the rotation issued peer keys only for the names in its `peers.pem`. The new list lacked that replica,
and nodes refuse the key of its order once their own generation is later.

## Fix

The rotation issues keys for the nodes of both files. A copy that has never heard of the node still cannot include it, because the command works offline.

**Test.** `test_rotation_includes_a_node_that_another_copy_has_added` in `tests/owner/test_node_directories.py`.
