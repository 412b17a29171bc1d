# Turns for uploads sustained themselves on idle links

**Found** by an independent test with 20,000 hosts, by a model that had not written the code. After a long stall, hosts asked for a turn before their uploads of 1.3 kB for 27 minutes, and status said `link_full`.

**Cause,** from the code and a unit test; the large run was not repeated. A host that gets one `queued` asks for turns. Turns follow the measured write rate, which for tiny payloads is set by latency,
so few turns keep it low. The waits for those turns then counted as congestion, and every reply told its host to keep asking. Slow writes were already exempt below 64 KiB, but turns were not.

**Fix.** A payload below 64 KiB gets its turn at once. Its reply then shows no congestion, and the host stops asking.

**Not explained.** Status takes `link_full` from the relays' round trips, and not from the turns. A busy peer that delays its acknowledgements would look like a queue there, which was not tested.

**Test.** `test_small_payloads_wait_for_no_turn_after_a_slow_write` in `tests/aggregator/test_upload_admission.py`.
