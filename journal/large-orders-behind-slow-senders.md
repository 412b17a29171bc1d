# Slow senders delayed the owner's large orders

**Found** as the remainder of [keyless load](keyless-load.md). With 20 unfinished bodies from as many addresses, a revocation of 2,000 keys timed out on a real replica with small limits.

**Cause.** Only participants had a credential for the reserved quarter of the memory for bodies.

**Fix.** A command that signs an order also sends a credential of the owner's key. Earlier releases ignore it.

**Open.** `submit` of an order file sends none, because it may run without that key.

**Test.** `tests/integration/test_large_orders.py`.
