# A test of body scheduling depended on CPU time

**Found** by one run of `make test` on a loaded machine: in
`test_long_bodies_arrive_in_a_bounded_number_of_parts_per_iteration`, 2 of 16 requests reached the handler.

**Cause.** The test sends 16 bodies of 7 MiB from one address. Its `Echo` message copies the payload
when it is decoded, which an update does not. The server charges that CPU time against
`max_decoding_ms_per_second`, of which one address gets 50 ms, and refuses the rest of the second's
large bodies. On a lightly loaded machine, eight runs were charged 23 to 45 ms each, so the margin was
small. The server behaved as documented; the test depended on a limit that it is not about.

With the CPU clock scaled by 20, this test failed, and so did
`test_concurrent_calls_of_any_size_get_their_own_replies`, with that limit's message.

**Fix.** `start_http` of the network tests lifts that one limit unless a test sets it, and the test of
the limit sets the default explicitly. Bodies, counts and assertions are unchanged. All network tests
pass with the scaled clock.

**Test.** The flaky test now charges 60 ms per decoding. Without the fix, 1 request of 16 arrives.
