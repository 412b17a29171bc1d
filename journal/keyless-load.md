# What a client without a key can still delay (K23)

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

**Not covered.** Uploads, and replies that are encoded whole, cannot be split. Many addresses can still fill
their limits, which takes a firewall, as for any such flood. Checking an upload's signed header before its body is
reserved might help, and was not built. `tests/network/test_limits.py` has the expected failure.

**Tests.** `test_slow_readers_at_many_addresses_leave_room_for_a_download` and
`test_slow_readers_beyond_the_limit_hold_a_bounded_quota_each` in `tests/network/test_limits.py`.
