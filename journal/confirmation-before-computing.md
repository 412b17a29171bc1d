# Confirming the exclusions cost hosts on slow links their rounds

**Found** as a lead in a review of 0.3.0. Three real hosts shared a link with a round trip of 700 ms, in a run with rounds of 2.5 s. Of 18 rounds, the host of
0.2.0 had 18 updates accepted, and that of 0.3.0 had 3. The load test hides this, because its hosts share their confirmations.

**Cause.** Since 0.3.0, a host confirms each round's exclusions at a second replica. It did so after loading the weights and before computing, which added a round trip,
or a whole election if the leader had just failed.

**Fix.** The host computes with the list that it has, unless a poll has contradicted it, and confirms meanwhile. It signs only after the confirmation,
and computes again if that gives another list. In the same run it had 18 updates accepted. With rounds of 1.8 s, 0.2.0, 0.3.0 and the fix had 3, 0 and 3 of 25.
Each is one run. A leader failure was not measured.

**Cost.** One wasted computation if the polled replica hides an exclusion. Auditors still confirm first.

**Test.** `test_host_computes_during_the_confirmation_and_uses_only_a_confirmed_result` in `tests/client/test_excluded_data.py`.
