# `--download-mbit` let 8 MiB arrive at the link's speed

**Found** by reading, from a lead of an independent test of volunteers by a model that had not written the code.

**Cause.** The limit paced the reads, but the kernel receives a reply as fast as the link allows. With eight ranges of
1 MiB in flight, a volunteer limited to 2 Mbit/s took 33 s of its limit at once.

**Fix.** Under a limit, a range is requested in parts of a quarter of a second's worth, and at least 16 KiB. The eight
requests in flight hold two seconds' worth. The ranges themselves keep their size, so stored partial downloads stay valid.

A small receive buffer was the alternative. It needs the round-trip time to be sized, and a proxy would buffer anyway.

**Cost.** Below 34 Mbit/s, a download takes more requests: four per second. One object has three in flight, so a
round trip above 0.75 s keeps it below the limit.

**Tests.** `test_ranges_in_flight_hold_at_most_two_seconds_of_the_download_limit` and
`test_download_under_a_limit_requests_each_byte_once` in `tests/client/test_slow_links.py`.
