# A host on a slow link sent one update twice (untraced)

**Found by** `test_late_joiner_on_a_slow_link_moves_each_payload_once`, in one run of CI at a load average of about 100 on 32 cores.

**Symptom.** The host uploaded 1.34 bytes per payload byte in three rounds, against a limit of 1.2. That is one more whole update. All three were accepted.

**Attempt to reproduce.** At a load of about 55, six runs each of this code and of 0.4.0 gave 1.008 to 1.009. The test also passed in another run of CI.

**A guess, not confirmed.** A reply that comes later than the session's estimate of the latency starts a hedge, and buffers hide a small upload's progress. That logic is unchanged since 0.4.0.
The logs do not record hedges. Neither the code nor the test was changed.
