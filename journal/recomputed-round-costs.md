# Aggregators stalled for the square of the fleet after a recomputation

**Found by** an independent test at the system's limits, by a model that had not written the code.

**How it showed.** With 12,000 hosts and five recomputed rounds, a second rollback blocked an aggregator's event loop for 19 s, and a restart for 29 s.
With 20,000 hosts, a restart blocked it for 152 s, and a recomputed round took 51 to 139 s instead of 20 s.

**Cause.** A fully audited round keeps every abandoned contribution. `Round.list_records` searched all of them for one host, and the equivocation
detector called it for each header of whole rounds without yielding. Three other lookups had the same mistake.

| Lookup | Before | Now |
|---|---|---|
| `Round.list_records` | All removed contributions of the round | `Round.removed_ids`, by host |
| `is_replayable`, for each upload of a pardoned key, and the referee's `list_replayable_records` | An object for each abandoned contribution | The records of one host, or of the hosts that a pardoned key was appointed for |
| `PendingUpdates`, at each `Accept` once a round has a substitute | Judged every pending header again | Only the host and the substitutes of each accepted slot |
| `AbandonedHeaders.fetch_headers`, for each unsettled header | Searched all rollbacks, and hashed their commits | Once per base. Headers are settled in order of base |

**Fix.** Besides those indexes, the detector yields after 1,024 headers, at a start and after a rollback. The next entry can reopen an abandoned round, so
the rollback copies only the byte ranges of its headers, and decodes each batch later. A batch whose round has become final meanwhile is compared with
the final round.

With 12,000 hosts on a loaded machine, the second rollback then stalled for 0.4 s, and the restart still for 2.6 s. Samples of the stack showed
`PendingUpdates.reconcile`, which judged all 130,000 recovered updates in one callback. It now yields too, as do their registration
and the entries after a snapshot. The restart then stalled for 0.6 s, with about twice as many runnable processes as cores.

**Not done.** Another proposal was to keep no header whose upload is only asked to wait or to send its payload. Two such headers are a proof of
equivocation, and keeping one now costs a constant, so they stay.

**Cost.** The state has one more integer for each abandoned or struck contribution. No rule changes.

**Tests.** `tests/aggregator/test_fleet_costs.py` counts executed lines and allocated bytes with 30 and 300 hosts. All its tests fail without the fix.
