# One flipped bit in `node-orders` kept a node out for good

## Problem

An independent test of the replicas, by a model that had not written the code, replaced all first servers and flipped one bit of an aggregator's `node-orders.*`.
After a restart, that node called only the six removed ones.

## Cause

With a damaged file, a node falls back to the manifest's nodes, and asked only those for the orders.

## Fix

- A node also asks every peer of its `node.toml`.
- A first node's `node.toml` names no later peer, so the orders are stored twice. A start merges both files, and rewrites them if they differ. The second one is in the node directory too,
  because a wiped data directory is an ordinary fault.
- A failed write of them shows `node_directory_failing`, and is no longer silent.

**Test.** `test_node_recovers_damaged_orders_although_the_first_servers_are_gone` in `tests/replica/test_node_table.py`.
