# One address's reads stopped certificates and notices

**Found** by an independent test of the servers' limits, by a model that had not written the code.

| Load from one address | Result |
|---|---|
| 7,000 requests for old ledger notices per replica, with every connection closed | `fetch` failed for over two minutes |
| 60 lists of 1,000 rounds in flight per replica | No new certificate, and `fetch` failed |

**Cause.** Addresses took turns only until a handler started. Behind that were first-in, first-out locks without a bound, which the other replicas' cosignatures needed too.
Once a queue was longer than their timeout of 5 s, all of its work was wasted.

**Fix.** `FairSemaphore` replaces every lock and semaphore in front of a public read, on replicas and aggregators, and those of enrollments and profiles. Addresses take turns,
and the nodes get seven of eight. A waiter whose client has disconnected does no work. Behind a gateway the node cannot see that, so the notices' queue also drops a waiter after 5 s.
A list of rounds releases the lock after every 32.

**The same mistake elsewhere.**

- A shared load ran as the nodes' own work, so it would have had their priority. Running it under its first address instead would let that address delay everybody who joins, by asking for the
  newest certificate behind its own backlog. So it waits in the queue of every address that awaits it, also through nested loads.
- Nested loads filled the nodes' share of `SingleFlight`, and eight addresses could fill all of it. The nodes now have no limit there, and an address without a load has a reserve.
- The queues that pace signature checks and woken polls were first-in, first-out too. Addresses now take turns there.
- A gateway relays equal reads under the address of the first. An address with eight reads in progress, or with a refusal in the last 10 s, now shares calls only with itself.
  A backlog through another gateway [needed a further fix](backlog-at-another-gateway.md).

**The other endpoints** were read for work that precedes authentication. A POST checks a signature before it reads a disk or proposes an entry, though some first join a shared read barrier. Two do work in proportion to the body before that:
a pass's step digests are hashed once, and a presented certificate is encoded once per replica key. A watcher's report needs no key, and has [its own queue](report-queue.md).

**Cost.** A list of 1,000 rounds takes 32 switches to a thread instead of one.

**Tests.** `tests/replica/test_read_queues.py` counts the disk reads before another address's reply. `tests/network/test_fair_queues.py` has the queue's rules.
