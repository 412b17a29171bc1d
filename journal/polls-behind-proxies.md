# Long polls reached a proxy's timeout

**Found** by a model that checked reports about other systems against this one. Behind nginx with a timeout of 30 s, the default of many load balancers, polls of long rounds ended with 504.

**Cause.** A node held a poll for up to 30 s, so it raced the proxy's timer.

**Fix.** `MAX_WAIT_MS` is 25 s. Nodes shorten a longer wait, so that also covers earlier clients.

**Cost.** In rounds of over 25 s, an idle participant polls up to a fifth more often.

**Test.** `test_poll_ends_before_a_proxys_default_timeout` in `tests/network/test_long_polls.py`.
