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

**Fix.** Once more of the limit is used than one address can hold, new segments have 256 KiB. By
arithmetic, the default then takes about 1,070 slow addresses instead of 128. Beyond that, as for any
flood from many addresses, it takes a firewall or a cache.

**Cost.** While the limit is more than half used, a download takes 16 times as many reads.

**Test.** `test_slow_readers_at_many_addresses_leave_room_for_a_download` in `tests/network/test_limits.py`.
