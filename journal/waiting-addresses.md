# Granting memory was quadratic in the waiting addresses

**Found** by an independent test of the servers' limits, by a model that had not written the code. 12,000 addresses announced a body and disconnected, and the leader stalled for 6 to 10 s.

**Cause.** Each release searched all waiting addresses for the one that holds the least. Load tests have one address, so they never showed it.

**Fix.** `FairShare` keeps the waiting addresses in a heap, and those with a credential in a second one. A change of an address's amount adds an entry, and the heaps are rebuilt once half of one is stale.

**Test.** `test_granting_to_waiters_is_not_quadratic_in_their_addresses` in `tests/network/test_limits.py` counts the calls for 100 and 1,000 addresses.
