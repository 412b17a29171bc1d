# Repeating an interrupted `servers add` admitted two nodes

## Problem

An independent test of the replicas, by a model that had not written the code, interrupted `servers add` between the confirmation of its order and its output.
The repeated command admitted a second node at the same address. The owner was never told of the first.

## Cause

A repetition was recognized by `owner/unconfirmed-*.order`, which was deleted at the confirmation. `amend add-referee` had the same gap.

## Fix

Both commands rename that file to `unreported-*.order`, and delete it only after their output. A repeated command finds either.

Refusing an address that a present node has was rejected: the documented way to replace a dead replica adds the new one first, possibly on the same machine and port.

**Test.** `test_addition_that_is_interrupted_before_its_report_admits_one_node` in `tests/owner/test_node_directories.py`.
