# Five servers stopped after two failures

## Problem

The tutorial says that five servers tolerate two failures. An independent test of restores and successors, by a model that had not written the code, listed five `machines`
and stopped two. No round became final: each of the ten pairs of machines was the majority of a group.

## Cause

Five machines got five replicas by default, but five copies of each stripe only with an explicit `replica_count = 5`.

## Fix

The default `copy_count` is the number of replicas. A signed run keeps its groups, and its run file still matches them.

**Cost.** By default, a new run on five or more machines stores and derives five copies instead of three, and relays each update four times instead of twice. `copy_count = 3` restores
the former layout, which tolerates one failure.

**Test.** `tests/owner/test_default_replicas.py`.
