# A leader with a slow disk refused every order for 90 s

**Found by** simulator seed 61003975, with `wrong_cache`. The leader's writes took up to 0.6 s, too little for a change of leader, and `max_unsaved_bytes` was 1,024 instead of 64 MiB.

**Cause.** Above that limit, the log refuses proposals. The planner retried every 100 ms and took all the room, while a forwarded proposal failed at once and returned after a backoff of seconds.

**Fix.** A forwarded proposal waits for the next write that makes room, for at most a peer's timeout. The seed then ends after 15 virtual seconds.

**Test.** `test_order_waits_for_room_on_a_slow_disk` in `tests/replica/test_slow_leaders.py`.
