# A waiting repair downloaded its whole round again and again

**Found** as a lead by an independent test of storage, by a model that had not written the code, and reproduced on simulated nodes. With one lost block and no referee,
a member downloaded an intact block of that round 18 times per minute. With two lost fakes it did so once per scrub interval, for good.

**Cause.** Each attempt copied the round from its start, only to find the same updates missing.

**Fix.** An attempt first looks for the updates that the previous one lacked. It reads the others only if all of those have returned, or all but one and a parity exists.

**Not changed.** A stripe caches two blocks, so three readers of different blocks in small ranges cause repeated downloads too. That ends with their reads.

**Test.** `test_a_waiting_repair_does_not_download_the_intact_blocks_again` in `tests/aggregator/test_archive_losses.py`.
