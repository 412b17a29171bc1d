# Keeping a stalled leader's term lengthens the outage

**Known issue.** A leader that stalls beyond the election timeout loses its term. The untried fix was a bounded extension, which the followers grant while its machine still answers, through a gateway or the kernel.

**Attempt.** In the log's simulator, with three replicas and the default timeout of 250 ms, the followers of a paused leader got three more timeouts. That is what a perfect probe would do. Medians of 30 seeds:

| Stall, ms | Time without a ready leader, ms | With the extension | Terms kept, without and with it |
|---|---|---|---|
| 300 | 293 | 300 | 12, 30 |
| 500 | 293 | 500 | 0, 30 |
| 800 | 293 | 805 | 0, 30 |
| 5,000 | 293 | 1,043 | 0, 0 |

The term survives, but the log is unavailable for longer in every row, and a hanging leader costs 3.6 times as much. The table omits what a new leader adds above the log: its planner, new reports and 400 ms of grace for the hosts.
That cost grows with the fleet, and so does the election timeout already, to 1 s at 20,000 hosts. The longest stall measured there was 0.8 s. Needless elections also double the timeout.

**Result.** Not adopted. The bug stays open, with its expected failure in `tests/consensus/test_replicated_log.py`. Only shorter stalls would end it.
