# Loading the initial weights before round 1 (failed attempt)

Round 1 of `fleet.toml` loses 68 to 95 slots. A host that loaded the initial weights while it waited for that round lost 54 instead (commit bb0d8909).

`machine-changes.toml` then scored 0.895 to 0.954 in four runs, because whole processes of hosts made their first upload 10 to 25 s late. We first blamed the
busy machine. Five rounds of that scenario without its faults told the two apart, on the same busy machine:

| Code | Goodput |
|---|---|
| a026b91f | 1.0, 1.0, 0.996 |
| With the early load | 0.467, 0.996, 0.865 |
| The same without it | 0.994 to 1.0 in six runs |

The change is reverted. The hosts of one process share that download, and each cancels its part when its slot begins. Why that stalls them all is not traced.
