# Clients believed another run, and exited at another role

**Found** by independent tests of volunteers, orders and recovery, by models that had not written the
code. After a successor moved to the old ports, an open `Connection` returned its rounds and
certificates as the old run's. `data rounds` answered from another run on the default ports. When an
aggregator took a replica's port, volunteers exited with "this node has no route".

**Cause.** Only the first `/v1/run` was compared with the run id, and TLS trusts every run of one owner.
A missing route was `not_found`, which is final.

**Fix.** Requests carry `Roundledger-Run`, which a node checks before routing. A mismatch, or a route of
another role, is the new error `wrong_node` (421). Clients retry it elsewhere and switch to the node's
other URL. Both earlier releases retry unknown codes, so their volunteers survive a moved port as well.
Earlier nodes ignore the header, so the transport also compares the run of statuses, manifests and
certificates; their other replies cannot be checked.

The node's name is not in the header, because a cache or balancer may stand for several nodes.

A refused enrollment is final only from two replicas, and a new key is deleted only if the ledger does
not hold it.

**Tests.** `tests/network/test_wrong_nodes.py` and `tests/client/test_departures.py`.

## Silent old URLs

A volunteer preferred its invite's URL of a moved replica, and switched only after a failed attempt.
At a silent address each attempt was cancelled by the next round first, so it never switched. Now a
cancelled call also switches if that URL has never answered, and a start prefers the published URLs if
one of them served the manifest.

## A malformed URL of a referee

One logged `add_referee` with port 65537 made every client fail at its start. Clients now skip
malformed published URLs, and `normalize_url` also refuses host names that made the HTTP client raise.
