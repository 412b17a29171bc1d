# A waiting `servers promote` never ended

## Problem

An independent test of the operator's tools, by a model that had not written the code, promoted one replica while another promotion waited for its machine.
The waiting command then waited for good for a change that was complete.

## Cause

It compared the log's voters with those that it had read at its start, and had also built its order from them. `servers remove` did the same.

## Fix

The wait reads the nodes again whenever the log has other voters, and the order is planned from the nodes for which the wait ended.

**Test.** `test_waiting_promotion_follows_another_change` in `tests/replica/test_voter_changes.py`.
