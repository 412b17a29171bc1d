# Slots lost in the round after a replica falls silent

Failovers were known to leave slots empty at times. [A run of 20,000 hosts](faults-among-twenty-thousand-hosts.md), by a model that had not written the code, showed one cause. Whether it explains the earlier cases is not known.

**How it showed.** The leader's machine lost power 4 s into a round, and reset no connection. That round lost no slot. The next lost 108 of 19,996, and the one after it 11. A fifth of the hosts abandoned a poll at the next opening.
The 14 lost slots that were inspected had all begun 4 to 6 s late, instead of 0.5 s, on the slowest devices.

**Cause.** A long poll at a silent replica looks like a quiet round. It is overdue one hedge delay after the deadline, and another replica is asked one hedge delay later. That delay grows with the fleet, to 2 s for 20,000 hosts on five replicas. A due host has only 3 s to spare in a round of 20 s.
In a round of 90 s it has 13.5 s, and two delays take at most 6 s. Why some hosts needed a third delay was not traced.

**Not fixed.** No option was built:

| Option | Against it |
|---|---|
| A shorter hedge delay | It is the time that a busy replica needs to answer its polls. Earlier hedges multiply the requests of every round |
| A longer deadline after a failure | 4 s of every host's time, for 0.5% of one round's slots |
| Fewer unanswered keepalive probes, which now take 30 s | It helps only if the failure precedes the opening by about 10 s, and resets connections on lossy links |

**Test.** `test_silent_replica_delays_the_next_round_by_less_than_a_due_hosts_spare_time` is an expected failure.
