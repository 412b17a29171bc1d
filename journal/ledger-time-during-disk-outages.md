# An outage of the replicas' disks closed challenge windows

Found by an independent test of the core, by a model that had not written the code. With both followers' disks full
for 25 s, nothing committed, and a round with a window of 20 s was final 0.2 s afterwards. An earlier field test had
seen the same state as a wrong status: it named `deadline` as the reason for the wait.

The leader advanced ledger time while it had a quorum, and replicas that cannot write still answer heartbeats.

Ledger time now stands once a plan has waited 1 s for its commit, whatever the cause. Status then gives the code
`quorum`, and names the replicas that lack the entry. Ticks keep a plan in flight whenever a window or deadline is
pending, so at most one tick interval and that second are counted.

The first version treated that wait as a whole outage, which also restarts the grace period before a seal. A review by
another model showed that with slow disks no round sealed. Only the clock stops now.

Cost: if every commit takes over a second, rounds take longer than their setting.

Tests: `tests/replica/test_leader_guards.py`.
