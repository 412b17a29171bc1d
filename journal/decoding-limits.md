# Bodies that took seconds to decode

**Found** by an independent test of the servers' limits, by a model that had not written the code. One anonymous connection per replica posted a closing statement
whose manifest had 4,000,000 empty arrays as `recipe.schedules`. Each blocked the event loop for 1 to 3 s, and 1 of 20 rounds committed.

**Causes.** A body was limited only in bytes, and one byte can become a record with a validation in Python. The time was charged afterwards, and the next second's window forgot the
excess, so the budget admitted one body per second at any cost. The JSON budget did the same. Also, one such body used up the whole budget, which every upload over 64 KiB needed.

**Fix.**

- `body_items.count_items` scans a body before it is decoded, and allocates nothing. It refuses more than 2,097,152 values, and more arrays and maps than 4,608 plus one per 8 bytes, or 262,144.
- `TimeBudget` keeps an address's excess for the next windows, and counts only that address's half against the others.
- A body with over 1,024 values also counts 64 bytes for each against the memory for bodies. A refused request can wait 20 s for its reply, and would otherwise hold about twenty times what was counted.
- A body with at most 1,024 values, as every upload, does not use the budget. So no stranger's bodies delay it, and a garbage collection during its decoding creates no debt.

**Rejected.** A `max_length` on each list: nested lists multiply, most belong to stored records that must keep opening, and every new list would need one. A scan in Python would take about as long as the decoding.

**Cost.** The scan takes 3.7 µs for a body like an upload, and 7 ms to refuse the 4,000,000 arrays. Bodies up to 4,608 bytes skip it. The worst list found that still passes,
262,144 schedules, takes 150 ms, after which its address waits 3 s. A large body with many values is now read before it waits for the budget; `max_upload_bytes` counts it meanwhile.

Together with the [fair queues](fair-read-queues.md) and [eviction](connection-eviction.md), it changes no round's time measurably. Both releases ran alternately:

| Measurement | c50000f6 | With these fixes |
|---|---|---|
| `benchmarks.round_overhead --hosts 600` on an idle 32-core machine, median round of three runs. The second column is 8eb549c4, which has other fixes too | 0.335, 0.303, 0.291 s | 0.309, 0.297, 0.275 s |
| The servers' CPU time per round in those runs | 1.90, 1.79, 1.71 s | 1.86, 1.73, 1.56 s |
| A bare server's CPU time for a GET, median and range of five runs on a loaded machine | 50 µs (42 to 53) | 52 µs (48 to 60) |
| For a POST below 1 kB | 50 µs (47 to 58) | 59 µs (45 to 62) |
| For a POST of 100 kB | 210 µs (184 to 245) | 216 µs (174 to 265) |
| For a new connection with a GET | 173 µs (128 to 181) | 175 µs (146 to 181) |

**Tests.** `tests/fuzzing/test_request_cost.py` inflates each list, map, tag and enumeration of each POST endpoint in turn, and counts the calls, the memory and the reply's size.
`tests/network/test_body_limits.py` has the budget. Its test of the budget's refusal sent one long byte string, which is now exempt, so it sends 100,000 numbers.
