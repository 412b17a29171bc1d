# An aggregator's work was quadratic in its stripes

**Found** by an independent test of the servers' limits, by a model that had not written the code. An empty aggregator of 4,096 stripes was not ready after 150 s.

**Cause.** Each stripe's reconcilers ask whether the disk has room, and each answer summed the reservations of all stripes. With 2,048 stripes that was 95% of a profile. Each new member also counted all groups.

**Fix.** `DiskSpace` keeps the sum until the next measurement of the disk, or a change in the number of hosts, rounds or stripes. A snapshot's write is not subtracted from the free space
before that measurement either, so the two now agree. The groups are counted once per change.

**Result.** 4,096 stripes were ready after 23 s on a loaded machine, with one stall of 3.8 s during the start. Reports and health checks still visit every stripe, which took about half a core.

**Test.** `test_checks_of_all_stripes_sum_the_reservation_once` in `tests/aggregator/test_space_checks.py`.
