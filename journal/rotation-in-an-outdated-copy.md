# A rotation in an outdated copy locked out an added node

This was a known issue, found by reading the code.

**Symptom.** `amend keys` ran in a copy of the run directory from before `servers add` or `amend add-referee`. The added node got no new key, and the restarted nodes refused its old one.

**Cause.** The command took the nodes only from its own files.

**Fix.** It first asks each replica once. If one serves, it records the ledger's nodes in the directory, as the `servers` commands do.

**Limit.** The command must also work offline and during an outage, and nothing else knows of the node then. It says that the list is unchecked. A repetition includes the node and loses nothing.

**Cost.** Up to 3 s if the replicas are silent.

**Test.** `test_rotation_in_an_outdated_copy_includes_the_added_nodes`.
