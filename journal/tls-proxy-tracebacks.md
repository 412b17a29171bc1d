# A proxy with TLS that closes a tunnel makes a volunteer print tracebacks

**Found** by an independent test of the clients, by a model that had not written the code, with `HTTPS_PROXY=https://...` and bandwidth caps. It was reproduced with `join` behind a proxy
that closes tunnels at random. The volunteer continued, and was credited with 18 of 20 rounds.

**Cause.** asyncio's handling of TLS inside TLS. In Python 3.11.7, `_force_close` passes an argument that `SSLProtocol._abort` does not take. A rarer `AttributeError` comes from the
socket transport's `_call_connection_lost`, and was not diagnosed.

**Attempt.** Twelve capped `HttpTransport`s cancelled calls at random behind that proxy, for 25 s, once for each row. No call raised an unexpected error.

| Event loop | Replies | `TypeError` | `AttributeError` |
|---|---|---|---|
| asyncio of Python 3.11.7 | 1,744 | 160 | 2 |
| asyncio of Python 3.12.15 | 1,871 | 0 | 2 |
| uvloop on Python 3.11.7 | 1,819 | 0 | 0 |

**Open.** Running `join` and `audit` on uvloop would probably fix it. That also changes how they handle signals, threads and restarts, and no time was left to test those.
A script chooses its own loop in any case.

**Test.** `test_tls_proxy_that_closes_a_tunnel_causes_no_traceback` is expected to fail on a Python with the first defect. No test shows the second.
