# `declare-lost` missed an aggregator that was ahead

## Problem

An independent test on real processes, by a model that had not written the code, lost a confirmed `revoke`. It had committed on three of five replicas and reached
one aggregator. After a power cut, two of those replicas were gone and the third was on an old snapshot. The command refused at first, as it should, and succeeded
at the second to fourth attempt.

## Cause

A follower polls one replica at a time, and waits 3 s for each machine that drops its packets. A replica forgot a follower's position after 5 s. So the evidence was
absent for a part of each cycle, while a majority of the group, which was not ahead, satisfied the command.

## Fix

- A replica keeps each follower's latest poll for the declaration, also if that follower then fails.
- A follower whose state is not current announces its position to all replicas at once, every second. Keeping the poll alone does not suffice: a follower whose
  timeout has grown to 6.4 s can miss the first 5 s of a replica's start.
- Those 5 s count from when the replica last served, and no longer from its first poll ever.
- The command also refuses if a replica's floor shows a change of the voters that the best log lacks.

The standing `ledger_forked` keeps its 5 s lifetime. A repaired follower polls only the leader, so the other replicas would otherwise refuse clients until their restart.
With the announcements, that standing no longer alternates while dead machines delay the polls.

A current follower sends nothing more. One that is not sends one small call per replica and second.

**Tests.** `test_later_entry_counts_after_its_aggregator_has_failed` and `test_declaration_hears_an_aggregator_whose_polls_time_out` in `tests/replica/test_lost_replicas.py`.
