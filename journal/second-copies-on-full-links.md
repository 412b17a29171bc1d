# Second copies in the first overloaded round

**Found by** the work on [turns to upload](upload-admission.md), as its remainder.

**Cause.** If the incoming links are the full ones, a payload in transit is unknown to its group, so the member that gets the hedge asks for it. The host cannot tell that from one slow member, for which the copy is right.

**Fix.** The host finds out with one stripe. Of an update's stripes, one at a time may have a second copy. If that takes less time than the first copy had been waiting, the first member is slow, and all its stripes may follow.
If the first copy wins, the next probe waits four times as long as that copy took. A stripe whose transfer has failed is sent again at once, as before.

These are simulated: 24 hosts, 8 stripes and a group of three, so 192 payloads are necessary. Each cell has the payloads and the time of the last acceptance. No real link was measured.

| Links | Before | After |
|---|---|---|
| All incoming ones are full | 482 in 67.5 s | 221 in 34.4 s |
| The same, with starts spread over 5 s | 428 in 63.0 s | 221 in 30.7 s |
| One member is slow | 227 in 3.3 s | 224 in 3.1 s |
| One member is silent | 224 in 1.9 s | 224 in 2.3 s |

| Other option | Result |
|---|---|
| The stripes wait for the probe in a queue, instead of asking again | 222 in 34.9 s. But they would wait on after their first copy has failed, and send on an old answer |
| A delay of twice the first copy's time, with that queue | 226 in 35.3 s |
| A member counts the bodies that it receives slowly | Not built. Slow hosts on idle links look the same, and anybody can send slowly |

**Cost.** A silent member costs one more transfer's time. If a member falls silent just after a futile probe, the update's other stripes wait for the next probe.
An update of one stripe is its own probe, so it can still travel twice.

**Tests.** `test_hosts_that_first_meet_full_incoming_links_send_few_second_copies`, which was an expected failure, and `test_all_stripes_pass_a_silent_aggregator_before_the_deadline`.
