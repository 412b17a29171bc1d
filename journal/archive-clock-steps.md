# Several short clock steps ended the wait for the archive

**Found** by the simulator for one step, after which the promise was narrowed instead of the code being fixed.

**Cause.** The wait added up gaps of the monotonic clock between polls, and ignored only those over 1.5 s. Each shorter
step counted in full, so members could delete their copies while the store's were unsynced.

**Fix.** Two independent measures must both have passed.

- The member counts sleeps of 100 ms, not differences of its clock. A step of any size falsifies one sleep, and the margin covers 15.
- The store's `Date` header must have advanced by `archive_durability_ms` and one second, for each object.

Either alone is too weak: the first against a clock that runs fast, the second against a wall clock that jumps. No code can
measure time if all clocks are wrong at once. A store that sends no `Date` has only the first.

**Test.** `test_many_short_clock_steps_do_not_shorten_the_wait_for_durability`, in which the members' clocks run three times as fast.
