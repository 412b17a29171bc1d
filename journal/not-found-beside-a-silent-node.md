# One silent aggregator hid the others' `not_found`

**Found** by an independent test of clients, by a model that had not written the code. With one of three aggregators paused:

- Every `export` of a run with `retention_rounds` exited with 5.
- After one 503 of the dataset mirror, a host whose aggregators had no shards missed nine of nine rounds.

**Cause.** An object is missing only once every node has failed, and a silent one takes its stall timeout. That is also a command's retry
timeout, whose error came first. A host's round ended even earlier, so no `not_found` ever ended the mirror's delay of 300 s.

**Fix.** `not_found` precedes the timeout's error. For 60 s after a stall, or until it answers, a node gets only 1 s for an object that
another lacks. A cancelled read that got refusals and no chunk ends the mirror's delay.

Believing a majority at once was rejected: the last member may be slow and have the only copy.

**Cost.** Such an export still waits 15 s about once a minute, and the host can still lose the round of the 503.

**Tests.** `test_silent_node_costs_one_stall_timeout_for_many_missing_objects` in `tests/client/test_session.py`, and
`test_mirror_is_tried_again_in_the_next_round_while_an_aggregator_is_silent` in `test_shard_mirror.py`.
