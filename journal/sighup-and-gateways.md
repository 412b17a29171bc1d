# A SIGHUP for a node's unit ended its gateways

**Found** by an independent test of operations, by a model that had not written the code. `systemctl kill --signal HUP` signals every process of a unit. Both gateways died, with all of their connections.

**Cause.** A child inherits no signal handler, and the default action ends it. A referee's workers had the same default.

**Fix.** The node blocks SIGHUP, and every child inherits that mask from its first instruction. One idle thread of the node receives the signal, which still reloads the certificate.
Ignoring it in the child's `main` would have left the seconds of its imports unprotected.

**Test.** `tests/integration/test_gateway_processes.py` signals the gateways too.
