# An invite did not outlast its replicas

This was a known issue, found by reading the code.

**Symptom.** Once the owner had removed every replica that an invite, a link or a stopped volunteer knew, `join` needed `--url`, although the aggregators still ran at their addresses.

**Cause.** A token had only the replicas' URLs. A stopped volunteer had saved the aggregators' too, and never asked them.

**Fix.** Every node names the present replicas. A token now has up to three aggregators in the fragment of its last URL, and a volunteer adds its saved ones there. From 2 s after its first failed request,
a connection asks one after the other, and again each minute.

| Rejected option | Reason |
|---|---|
| A further field of the token | Volunteers of 0.4.0 can join these servers, and would refuse it. They drop a fragment, which was checked with that release |
| The aggregators among `replica_urls` | A URL's position names its replica, so one would stand for a replica that is added later |
| The mirror | It is optional, and would need the node orders as further objects |

**Limit.** Nothing helps once every address of a token is gone.

**Cost.** A token is about 110 characters longer on loopback. In an outage, a starting volunteer opens up to three more connections per minute.

**Test.** `test_run_outlasts_all_of_its_first_replicas`, with an invite, a link and a stopped volunteer.
