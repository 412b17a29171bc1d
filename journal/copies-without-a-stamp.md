# A copy from before the upgrade forked a final round

## Problem

This was a known issue. An independent test on real processes, by a model that had not written the code, copied the nodes of 0.3.0 before the upgrade, as the changelog
advises. It upgraded, finalized rounds, and then started the copy. `fetch` exited with 0 for two checkpoints of one round.

## Cause

Releases up to 0.3.0 wrote no `log/stamp`, and a directory without one counted as the original.

## Fix

A log without a stamp counts as a copy. The stamp used to be written only after the first rejoin, so an early power cut would now have looked like a copy. A replica therefore
writes it while its log is still empty, also before it stores a peer's snapshot.

The files' own times could tell an original from most copies: in a plain copy, all change times lie within the copy's duration. That fails for a copy of only `log/`,
and for a slow copy of a young run, and a wrong guess forks the run. It was not built.

**Cost.** An upgrade from 0.3.0 or earlier needs one `roundledger continue`. That order supersedes order files that were signed earlier, and `replay` of the earlier release cannot read it.

**Tests.** `tests/compatibility/test_unstamped_directories.py`, and in `tests/replica/test_restores.py` `test_directories_without_a_stamp_count_as_copies` and
`test_power_cut_after_the_first_entries_looks_like_no_copy`.
