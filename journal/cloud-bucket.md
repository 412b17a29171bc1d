# The archive assumed a nearby bucket

**Problem.** The archiver sent three requests per 4 MiB block, one after another. A cloud bucket takes 100 to 200 ms for each, so a round's blocks moved at 7 MB/s,
and status showed nothing. Path-style requests were hard-coded, and a session token could not be given.

**Measured** with one aggregator, three hosts, 16 million parameters, 2 s rounds and a mock store with 100 ms per request, alternately on four shared cores:

| Version | Input, MB/s | Archive, MB/s | Unarchived after 16 rounds |
|---|---|---|---|
| c4fc33ff | 24.0, 23.8, 24.0 | 7.1, 6.9, 7.1 | 12, 12, 12 |
| 16 objects per round and 4 rounds at a time | 21.1, 20.9, 19.7 | 25.0, 24.7, 23.3 | 1, 1, 1 |

The input limits the second row, which includes one archived state. Rounds were 12 to 18% slower there. The nodes, hosts and store share the cores and now archive all of the data, but that cause was not traced.
No real cloud bucket was available.

| Option | Verdict |
|---|---|
| Larger blocks | It changes the stored format, and a read of one update would download more |
| Omit the inspections | The first avoids duplicates after a takeover, and the second gives the version that must prove durable |
| Concurrent requests | Chosen. A process buffers at most 32 blocks, and a member that awaits another's upload inspects a block before it reads its own |

**What failed.** With a limit of ten requests per second, concurrent requests took the refilled budget, and one of them used up its five attempts. Retries now run one at a time, before new requests.
That caused a livelock: the waiting requests raised during the backoff, and cancelled the sibling whose probe would have shown that only its object was broken. Running requests now finish.
On two of ten seeds a read still failed, because a queued retry had lost its backoff to the request before it; its first attempt no longer counts.

**Temporary credentials** come from the one secret file, in the format of a `credential_process`, and are read again each second. boto3's own chain was rejected, because it reads the user's profile and queries metadata addresses.

**Still serial.** A rebuild from archived updates reads 8 MiB at a time, so two or three requests overlap.
