# The limit on arrays refused a valid removal

**Found** by an independent test of the [decoding limits](decoding-limits.md), by a model that had not written the code. Once about 4,100 rounds had read excluded data,
`data remove` got `too_large` for an order of 30 kB, and the data stayed on the servers. 0.4.0 has no such limit.

**Cause.** A body could have 4,608 arrays plus one per 8 bytes. A removal lists each round with its readers, which is 2 arrays in as few as 6 bytes. The limit had been checked only against an order's ranges.

**Fix.** The endpoint for orders, whose bodies have at most 1 MiB, admits one array per 3 bytes. That covers every removal that the owner's command can build.

**Rejected.** The same density for all endpoints: the others accept larger bodies with manifests, whose records are validated in Python.

**Cost.** A stranger's body for this endpoint can have 354,133 arrays instead of 135,680. Its decoding still counts against the address's budget.

**Test.** `test_densest_removal_order_is_accepted` in `tests/network/test_body_limits.py`, up to an order of nearly 1 MiB.
