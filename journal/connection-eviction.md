# A dozen idle addresses held every connection

**Found** by an independent test of the servers' limits, by a model that had not written the code. With `max_connections = 1024`, 12 addresses each opened their share and stayed silent.
No volunteer could connect, and no round committed. The default limit would need 18.

**Cause.** Each address gets half of what is free, which converges only if the holders release something. A new connection could evict only one of its own address.

**Fix.** If an address has no room, and another holds more than twice as many plus one, that one loses a connection: its longest idle one, or else its oldest. Evicting only idle ones
would have left the same attack with silent connections, slow bodies, long polls or unfinished handshakes. The peer port has the same rule, and never evicts an authenticated node.

A handler is not cancelled, because writes rely on running to their end. Its permit is free at once, and at most `max_connections` such handlers remain besides the limit.
Addresses are indexed by their count, so an admission takes constant time.

**Tests.** `test_a_new_address_evicts_a_connection_of_the_largest_holder` and `test_strangers_on_the_peer_port_neither_exclude_nor_evict_a_node` in `tests/network/test_limits.py`.
