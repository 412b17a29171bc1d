# A backlog at another gateway delayed a shared read

**Found by** the fix of [the read queues](fair-read-queues.md), as its remainder. It was shown with a scripted node, and not on real processes.

**Cause.** A gateway relays equal reads as one call, which queues at the node under its first address. The gateway knows that address's backlog only if it has relayed it, or after a refusal.

**Fix.** After 2 s without a reply, the gateway also sends the read under the address that joined last, and then under further ones at doubling intervals. The first reply serves all. A refusal of such a repeat is ignored.

| Rejected option | Why |
|---|---|
| Each waiter sends its own read after a timeout | A slow node would get one call per client, and each shared read a timer per client |
| Give up the first call | A read that is slow for everybody, such as a rebuild of weights, would never finish |

**Cost.** A call that several addresses share has one more task and a timer. One that takes 10 s reaches the node three times. Several backlogged addresses in one call can each add an interval.

**Tests.** The last two of `tests/network/test_fair_queues.py`. The first was an expected failure.
