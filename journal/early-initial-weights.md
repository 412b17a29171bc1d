# Loading the initial weights for round 1

Round 1 of `fleet.toml` loses 68 to 95 slots. A host that loaded the initial weights while it waited for that round lost 54 instead (commit bb0d8909).

`machine-changes.toml` then scored 0.895 to 0.954 in four runs, because whole processes of hosts made their first upload 10 to 25 s late. We first blamed the
busy machine. Five rounds of that scenario without its faults told the two apart, on the same busy machine:

| Code | Goodput |
|---|---|
| a026b91f | 1.0, 1.0, 0.996 |
| With the early load | 0.467, 0.996, 0.865 |
| The same without it | 0.994 to 1.0 in six runs |

The change is reverted. The hosts of one process share that download, and each cancels its part when its slot begins. Why that stalls them all is not traced.

## Fewer requests instead

The recorded calls showed where round 1's time went. Each host fetched 25 ranges of the weights on new connections, and hedged each after 80 ms, so 600 hosts overloaded the aggregators.
`join` computes a program's own initial weights, so this concerns the load test and imported models.

The initial weights now come in ranges of one delta's size, and their first hedge waits a tenth of a round. One run each, on ten saturated cores:

| | Median time to the weights | Lost slots |
|---|---|---|
| Before | 2.2 s | 305 |
| Larger ranges | 1.9 s, 1.5 s | 236, 159 |
| Also the later hedge | 1.3 s | 129 |

On 32 cores, round 1 then lost 11 slots in one run, against 161 in release 0.4.0. The stall of the earlier attempt is still not traced.
The test is `test_initial_weights_take_one_unhedged_request_per_delta_size`.
