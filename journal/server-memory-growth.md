# The servers' memory grew in long runs

[Earlier journals](endurance.md) admitted the growth, and the [simulator](overload-and-memory-checks.md) did not show it, because it has neither the real
transport nor the servers' settings of the garbage collector.

**How it showed.** A thread in each real node logged `mallinfo2`, the collector's statistics and the types of unreachable objects, during
`benchmarks.endurance` with 300 hosts. In 20 minutes a replica had two young collections and no older one. Nearly all of its garbage was the frames of
failed calls to peers. So a second run had 12 hosts with updates of 1 MB, and paused one aggregator for 3.5 s of every 4.5 s.

| Resident memory of a healthy aggregator, MB | Round 14 | 59 | 104 | 172 |
|---|---|---|---|---|
| Before | 314 | 364 | 405 | 493 |
| After | 311 | 326 | 336 | 353 |

At the end, 193 MB of the heap were in use before the fix, of which a collection freed 125. After it, 54 MB were, as in the second minute.

**Causes.**

- A failed call's error referred to its frame, the frame to the future, and the future to the error. That cycle held the request, which is up to
  several MiB of updates for a relay.
- Servers raise the collector's threshold to at least 50,000 objects, and a full collection needs 400 young ones. The threshold ignores bytes,
  so thousands of such requests fit below it, and a cycle that had survived one collection stayed for days.

**Fix.** Both call paths break the cycle. For the other cycles, such as those of refused connections inside the libraries, every server runs a full
collection each minute, or less often if that would take over 0.1% of its time. Collecting when the resident size grows was rejected: that size does not
fall after a collection, so each would raise the next one's limit.

In `benchmarks.endurance` with 300 hosts, one run each, the replica that never restarts had 164 MB at round 1,000 and 176 MB at round 2,500 before the fix, and 162 and 164 MB
after it. The aggregator still went from 273 to 286 MB by round 3,000, with 36 to 39 MB of its heap in use. A run of 10,000 rounds, or of 6,000 hosts, was not repeated.

**Cost.** A pause of 30 to 100 ms with 300 hosts on a loaded machine, at most once a minute.

**Tests.** `test_a_failed_call_frees_its_request_without_a_collection` in `tests/network/test_peer_bulk.py`, and `tests/network/test_garbage_collection.py`.
