# Wrong counters, settings and keys

The documents admitted that these had no check. An independent review of the promises, by a model that had not written the code,
listed that against P8.

## How it showed

With one wrong `durable_index` in its table of followers, a leader committed an entry that only it had. The simulator could not find
that: it changes only fields of records, and the core's counters are plain attributes.

A new randomized test changes any number or flag that the core can reach. Of its first 200 runs, 4 committed an entry without a
majority of the disks, 31 raised `IndexError`, one refused all proposals for good, and one tried to build a billion members.

## Cause

Only the incarnation, the term with its vote, and the anchor were compared with a hash. Nothing compared what a node reads at its start.

## Fix

- Every attribute that decides a commit, a vote, a read barrier or a timeout is stored with its hash, which each read compares. The
  voters and the requests in flight became tuples for that. The outline is verified before each message.
- A mismatch inside a request handler stops the log at once. Before, the RPC layer would have answered with an error and left a
  half-finished step in the core.
- A commit uses the lower of a follower's `durable_index` and `matched_index`. A hash cannot detect a value that was wrong when it
  was stored, which is what the original test does by assigning it.
- Every node compares its settings, signing keys, beacon chains and manifest with checksums twice a second, and replaces its process
  on a mismatch. The peers' addresses and public keys get new checksums at each order.
- A thread replaces the process once one callback of the event loop has used 10 minutes of CPU. An earlier plan was dropped because
  a pause or a compiling kernel looks like a stall; the CPU time of that thread excludes the first, and the limit the second. The thread
  needs the interpreter lock, so it cannot end a single native call that never returns it.

## What failed

Checking only at each read left 4 stalls in 400 runs. Some values are read only when another replica is suspended. The faulty
replica then restarted while that one was absent, which three replicas cannot survive. Each tick now reads them all.

After that, 1 of 1,500 runs failed. It had flipped the same bit in `commit_index` and in its hash, which is two faults.

## Cost

The three cores of a cluster together need 386 to 531 µs of CPU per commit instead of 329 to 357 µs (3,000 commits without disk or
network, three alternating runs on an overloaded machine).

## Tests

`tests/consensus/test_wrong_counters.py`, and `test_wrong_settings_keys_and_manifest_heal_without_a_supervisor` in
`tests/integration/test_replica_faults.py`, on real processes.
