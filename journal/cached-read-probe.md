# The page cache answered the probe of a failed volume

**Found** by reading, by a model that had not written the code. It was reproduced with the kernel's page cache and a patched `pread` that fails
whenever a read needs the device, not with a failing device.

**Symptom.** On a file system without direct I/O, a [read outage](read-outages.md) counted as a bad sector, so repair would drop intact records. That held
for a full disk and for one with free space. With direct I/O, both reported the outage.

**Cause.** The probe read a file that had just been written, or on a full disk one that every start reads. Both were cached.

**Fix.** The probe's pages are evicted with `posix_fadvise` before each of its eight confirmations.

**Limit.** That needs Linux, and does not reach a file system's own cache, such as that of ZFS. There, only the probe's synced write reaches the device, and a
full disk has no space for it.

**Test.** `test_page_cache_does_not_answer_the_probe_of_a_failed_volume` in `tests/aggregator/test_read_outages.py`.
