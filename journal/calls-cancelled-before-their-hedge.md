# A host missed every round beside one paused replica

**Found by** the simulator, with seed 34003662.

**Symptom.** With one of five replicas paused, a host that had restarted during an outage delivered nothing for 90 s, about 150 rounds. Its polls kept working.

**Cause.** Each slot confirms the exclusions with a second replica. The only latency sample of that read was 257 ms, so its hedge was due after 771 ms.
The round ended after 600 ms and cancelled the call. Only a hedge or a failure made a node suspect, and only a success replaced the sample, so the next
round asked the paused replica again.

**Fix.** A call that is cancelled after more than the minimal hedge delay of silence makes its node suspect. This is in the session, so it covers every endpoint.
Limiting the hedge to a share of the round was rejected: under overload it would multiply the requests.

**Cost.** A client also moves away from a node that is merely that slow when a call is cancelled.

**Test.** `test_silent_node_is_avoided_although_each_call_is_cancelled_before_its_hedge` in `tests/client/test_session.py`. The seed passes with this change alone.
