# `hand-over` put the successor on retired machines

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** After a machine was renamed and a referee replaced, `hand-over` ended the run and sent its volunteers to the old names. It also dropped
edits of `node.toml`, such as a replaced secret of the archive.

**Cause.** The draft took `[cluster]` and `[nodes]` from the old `run.toml`, which none of those procedures edits.

**Fix** (`owner/succession/successor_cluster.py`). The machines come from `urls.toml` and the referee orders. The URLs that replicas publish were not used, because they can name caches.
A table of settings comes from the `node.toml` files if all nodes that use it agree, since a run file cannot express a difference.

**Test.** `test_draft_has_the_current_machines_and_node_settings`.
