# A reply mixed two states of the ledger

Found by an independent check of recorded histories, by a model that had not written the code. After convictions that
voided passes, 29 of 782 replies had `reexecuted_count=2` beside an empty `reexecuted_hosts`. So had 19 of 797 after a
restart.

## Cause

Lists of rounds subtracted the voided passes that a background scan had found, without waiting for it. Three handlers
also took their position before they loaded a final round, and read the state after it.

## Fix

A handler loads first, and then builds its whole reply from one state. If rounds became final meanwhile, it loads those
too. While the scan is not current, a list computes the counts from the listed rounds' own records. Waiting for the scan
would stop hosts, who list rounds after every rollback.

A replica also passes a read barrier before it calls a participant unknown.

Cost: until the scan ends, a list reads one more record per final round.

Test: `tests/replica/test_single_state_replies.py`.
