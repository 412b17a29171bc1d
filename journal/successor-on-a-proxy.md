# `hand-over` put the successor on a proxy

**Found** as a lead by an independent test of the owner's commands, by a model that had not written the code, and reproduced by the test below.

**Symptom.** If `urls.toml` named a proxy for a machine, the draft listed the proxy in its place. One proxy for all machines would have left a single machine.

**Cause.** The draft took each host of that file for a [renamed machine](successor-on-retired-machines.md).

**Fix.** The documented rename also edits the peer addresses and certifies the node. A name with neither is a proxy, and the draft takes the name in the node's certificate.
The peer address would not do, because it can be private. A name for which the owner has run `amend certificate` still counts as the machine's.

**Test.** `test_draft_follows_a_renamed_machine_but_no_proxy` in `tests/owner/test_successor_cluster.py`.

An independent test of the operator's tools showed it behind nginx, and found that `amend keys` certified the named node for the proxy, so its own address failed verification.
With `own_certificates`, a rotation now keeps the certified name unless the peer address has changed too (`test_rotation_certifies_a_renamed_machine_but_no_proxy`).

Another test found a regression: in a restored directory, the owner corrects only `urls.toml`, and the draft took the new name for a proxy. It now assumes one only with `own_certificates`,
without which no proxy of another name works.

With that setting, the two cases have the same files, so the draft asks each node whether the name in its URL is its certified one or a peer's (`/v1/host-match`).
Publishing those names instead would reveal the private addresses that a proxy hides. It costs one request per node. If no node of the renamed machine answers, or they run an
earlier release, the files decide as before. The test is `test_draft_follows_a_rename_that_only_the_urls_record`.
