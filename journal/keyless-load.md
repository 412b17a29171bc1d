# What a client without a key can still delay

**Found** by reading three admissions in this journal. Each was tried on one shared machine.

| Load | Result |
|---|---|
| Slow readers at many addresses | **Shown.** 32 addresses held a limit of 16 segments, and another download was refused |
| 600 slow readers at one address | Not shown: 11 commits in 22 s, as without load, and a new host contributed after 3 s |
| 192 connections that replay three keys' enrollments | Not shown: 11 commits, one leader |
| 192 connections that send 4 MB of ignored values | Not shown: 11 commits, one leader |
| Five bursts of 2,000 TLS connections at the leader | Not shown: no change of leader. One client process opened only about 250 per second |

The three loads from one address ran once each. A replay of hundreds of keys' statements was not tried;
only the limits by address bound it. One budget for all keys of an address would also delay the ordinary
retries of a fleet behind one router.

**Cause of the first.** Every reader held a segment of 4 MiB for as long as it took to read it, so 128
addresses filled `max_download_bytes`.

**Fix.** Once more of the limit is used than one address can hold, new segments have 256 KiB. That alone
only raised the number of addresses to about 1,070. So once seven eighths are used, a segment has 32 KiB and
counts against a quota of 256 KiB for its own address, which no other address can take. The number of connections
bounds that memory, and 32 KiB fits in what each connection is budgeted.

Disconnecting the slowest reader was the alternative. In a real overload, all readers are honest and slow, and would
keep aborting each other.

**Cost.** While the limit is more than half used, a download takes 16 times as many reads, and beyond seven eighths
128 times as many.

**Tests.** `test_slow_readers_at_many_addresses_leave_room_for_a_download` and
`test_slow_readers_beyond_the_limit_hold_a_bounded_quota_each` in `tests/network/test_limits.py`.

## Uploads and whole replies

These cannot be split, so 20 slow senders still held a limit of ten bodies, and slow readers likewise.

**Uploads.** Only a key tells a slow volunteer from a slow stranger. A volunteer now sends a signed credential in a header, and the
last quarter of both limits on bodies takes one body per active key. A node checks the signature only once it needs that quarter.

| Rejected | Why |
|---|---|
| Checking the upload's own signed header | It covers neither passes nor dispute moves, and needs a parser for part of a body |
| Sending the signed presence | A cache in front of the aggregators could then replay it to the replicas |
| Counting bytes as they arrive | A client sends all but the end of its body at once |
| Disconnecting the slowest sender | A few faster connections would displace every slow volunteer |
| Spooling bodies to disk | It moves the limit to the disk that the rounds need |

**Whole replies.** A reader has no key. In the last eighth of the limit, a new reply therefore closes the connections of the oldest.
The other seven eighths are never displaced, so a real overload still makes progress. To displace a reader, others must request
64 MiB while it reads, which is a flood unless that reader is slow.

**Cost.** About 170 bytes per POST. Clients without a credential get three quarters of the limits on bodies, and wait behind the others
in an overload. Small replies can exceed `max_small_body_bytes` by an eighth.

**Open.** A body of over 2 KiB without a credential can still be delayed: that of a volunteer of 0.2.0, or [a large order](large-orders-behind-slow-senders.md) whose
signer is offline. No node can tell it from a stranger's before it has arrived. Enough enrolled keys can also hold the last
quarter, until the owner revokes them.

**Tests.** Those from `test_slow_senders_at_many_addresses_leave_room_for_an_upload` to
`test_slow_readers_at_many_addresses_leave_room_for_a_whole_reply`. One is expected to fail.

**Behind a proxy.** An independent test of this fix got no upload past slow senders through nginx. One address stops at half of the
limit, so the credential was never read. It is now read whenever the address has no room. Participants behind one address can
therefore use the whole limit. The test is `test_transport_presents_its_credential`.
