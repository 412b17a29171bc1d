# One slow reader lowered every download's rate

**Found** by an independent test of the servers' limits, by a model that had not written the code. One address read weights slowly on eight connections. Another address fell from 856 to 3 MB/s
on an idle link, and status said `link_full`.

**Cause.** The estimate of the link fell when two thirds of the sampled connections were congested. The connections of one client share its bottleneck, so it outvoted everybody.

**Fix.**

- Each address has one vote, and none if it got less than a sixteenth of the largest sampled address's bytes. The second rule covers a fast reader whose connection ends before it is sampled.
- The connections of a lone address still vote separately. It may be a fleet behind one router that really fills the link, and a low estimate then harms nobody else. Status names the link only if 24 of its transfers wait.
- The new test found a second cause: at a low estimate, four running transfers of one address filled all places, and another address was never admitted. An address without a running transfer now counts places by address.

**Remains.** After a lone slow reader, the estimate needs about 10 s to grow again. Slow readers at many addresses [needed a further rule](many-slow-readers.md).

**Tests.** `test_slow_connections_of_one_address_do_not_lower_the_rate_of_another` and `test_address_with_a_small_part_of_the_bytes_has_no_vote`.
