# `export` gave up while a healthy aggregator was sending

**Found** by an independent test of clients, by a model that had not written the code. On a link of 10 Mbit/s, `export` exited with 5 if one aggregator of three was down, or if they restarted in turn.

**Cause.** The retry timeout ran from a call's first failure. Any failure 15 s later ended the call, even while another attempt moved bytes.

**Fix.** Moving bytes postpone that timeout. A node's bytes stop counting after two of its transfers have broken, or a path that always breaks would keep the call alive for good.

**Tests.** `test_transfer_that_moves_outlasts_the_retry_timeout` and `test_transfers_that_always_break_end_the_call` in `tests/client/test_session.py`.
