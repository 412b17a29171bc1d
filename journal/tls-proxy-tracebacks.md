# A proxy with TLS that closes a tunnel makes a volunteer print tracebacks

**Found** by an independent test of the clients, by a model that had not written the code, with `HTTPS_PROXY=https://...` and bandwidth caps. It was reproduced with `join` behind a proxy
that closes tunnels at random. The volunteer continued, and was credited with 18 of 20 rounds.

**Cause.** asyncio's handling of TLS inside TLS. In Python 3.11.7, `_force_close` passes an argument that `SSLProtocol._abort` does not take. A rarer `AttributeError` comes from the
socket transport, which calls `_call_connection_lost` twice if it is aborted just as its output drains.

**Attempt.** Twelve capped `HttpTransport`s cancelled calls at random behind that proxy, for 25 s, once for each row. No call raised an unexpected error.

| Event loop | Replies | `TypeError` | `AttributeError` |
|---|---|---|---|
| asyncio of Python 3.11.7 | 1,744 | 160 | 2 |
| asyncio of Python 3.12.15 | 1,871 | 0 | 2 |
| uvloop on Python 3.11.7 | 1,819 | 0 | 0 |

**Fix.** The client patches both methods on the transports of such a tunnel. Running `join` and `audit` on uvloop would change how they handle signals, threads and restarts, and would not help a script.

**Wrong guess.** The first patch aborted the tunnel at once, as later Pythons do. In one of three runs like those above, a cancelled handshake then raised `RuntimeError` from the tunnel's `close`, which was still on the stack.
The abort now follows in the next iteration, and six runs of 20 s logged nothing.
