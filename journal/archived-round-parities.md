# The archive lost a missed fake

The documents admitted this. If the archive lost a block after every member had deleted its copy, honest updates were re-executed, but a
fake that the audits had missed was gone, and its round could never be replayed.

Nobody knows which updates are fakes, so something about all of them must stay outside the archive.

| Option | Per round and member, for 600 updates of 20 MB and 1.2 billion parameters | Verdict |
|---|---|---|
| Keep what the referee has not re-executed | Nearly 12 GB | The archive would free nothing |
| Keep the sum | 4.8 GB | Survives any number of fakes. But the disks would fill at 40% of their rate without an archive, and at the full rate where the updates are smaller than their sum, against the promise that final rounds leave them |
| A second copy in the archive | None | It is lost with the bucket or the volume |
| Keep the XOR of the updates (chosen) | 20 MB | With the re-executed honest updates it gives one fake, even if the whole archive is gone |

A fake is arbitrary, so surviving *k* of them takes the smaller of *k* updates and the sum. Only the sum covers every *k*.

**Fix.** A member writes `ROUND.parity` before it deletes or prunes a round's updates. When a copy of the round lacks exactly one update,
it tries each member's parity, and the committed sum verifies the result. That also restores one update that varies or read removed data.
A new member and the scrubber copy missing parities from peers.

The first version always wrote the parity, and stopped a run on a nearly full shared disk in `test_disk_space.py`. It is now skipped
while the disk lacks the space for a new round.

An independent test of the operator's tools, by a model that had not written the code, then found that no parity ever reached a peer: the reply's type broke
the real transport's encoder, which the simulated network did not use. It does now, and a test on real processes waits for the copies.

An update that read removed data failed at the referee at every attempt, and cancelled the re-executions beside it, so the parity never applied.
It now counts as irreproducible from the start, like a proved fake.

**Cost.** One update's size per round stays on each disk, and each member reads a round once more before it deletes it.

**Tests.** `tests/aggregator/test_parities.py`.

## Still lost

| Loss | Why no fix exists |
|---|---|
| Two irreproducible updates of one archived round, if no disk has had the space for its [backup](archived-round-backups.md) | Less than the smaller of the updates and their sum cannot hold arbitrary fakes |
| A fake that release 0.2.0 pruned | Its bytes and its sum were deleted |
| A round that read removed data, after a group without an archive has lost every disk | Its updates were only on those disks, and are a function of text that the owner had erased from every server. Any fix is a further copy elsewhere, which is what an archive is. Refusing `data remove` without an archive would block takedowns |

`tests/aggregator/test_known_issues.py` shows the second. The last was [fixed later](lost-group-after-a-removal.md).
