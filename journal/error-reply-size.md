# Error replies repeated the request

**Found** by an independent test of the servers' limits, by a model that had not written the code. One address posted a map with an unknown key of 2 MB on 130 connections, and read
no reply. Each reply had 12 MB, and the node grew by 2.2 GiB while its limits counted nothing.

**Cause.** The decoder's message quotes an unknown key, and JSON takes six bytes per control character. The server assumed that an error is small, and sent it past the limits.
It also sent it inside the `except` block, where the traceback kept the body alive after its share had been released.

**Fix.** `decode` and `RequestError.build_reply` keep 2,000 characters of a message, from both ends, because the end names the field. An error is sent like any page, so one above 2 KiB counts
against the address's share. That also covers a `stale_base` with thousands of stripes. It is encoded first, and sent once the exception is gone.

**Tests.** `test_error_reply_is_short_and_does_not_keep_its_request` in `tests/network/test_body_limits.py`, and `tests/fuzzing/test_request_cost.py`.
