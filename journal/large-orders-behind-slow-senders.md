# Slow senders delayed the owner's large orders

**Found** as the remainder of [keyless load](keyless-load.md). With 20 unfinished bodies from as many addresses, a revocation of 2,000 keys timed out on a real replica with small limits.

**Cause.** Only participants had a credential for the reserved quarter of the memory for bodies.

**Fix.** A command that signs an order also sends a credential of the owner's key. Earlier releases ignore it.

Order files carry that credential too, and `submit --sign-again` uses the owner's key. Enrolled keys could hold the whole reserved quarter, and so delay their own revocation.
The owner therefore has room for one body beyond the limit.

**No fix** for an order file of 0.3.0 or earlier on a machine without the key. Sending its digest and signature in a header would prove nothing: the signature covers the order's
bytes and not a digest, so a node can check it only after the body. Nothing else in such a file is secret.

**Tests.** `tests/integration/test_large_orders.py`, and `test_keys_that_hold_all_body_memory_leave_one_body_to_the_owner` in `tests/network/test_limits.py`.
