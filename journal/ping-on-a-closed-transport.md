# A node logged `RuntimeError` from `_write_frame`

**Found** in a node's log by an independent test, by a model that had not written the code. That traceback was not kept.

**Wrong guess.** A race with a peer's reset. 1,356 resets and half-closes under load, with and without TLS, never showed it.

**Cause.** A node is paused just after it has sent its hello, for longer than `connect_timeout_ms`. It then reads the peer's whole
handshake, and the timeout cancels `create_connection` before that returns. uvloop closes the transport without calling
`connection_lost`, and its `is_closing` stays false. The abandoned connection's first ping raised. Only the log was affected.

**Fix.** A cancelled attempt marks its connection as closed, and a closed connection writes no frame.

**Test.** `tests/network/test_abandoned_connections.py`.
