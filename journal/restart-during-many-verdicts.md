# An aggregator stalled for 20 s when it restarted during many verdicts

**Found** in [a run of 20,000 hosts](faults-among-twenty-thousand-hosts.md), by a model that had not written the code. The referees were logging tens of verdicts per second during a rolling restart.
All five aggregators stalled, four of them for 4.5 to 20 s by their own metric, and one was ready only after 159 s. Two restarts without verdicts stalled for under 1 s.

**Causes**, by their share of the samples:

1. A start registers every stored update of the non-final rounds as pending, about 200,000. Each verdict then copied all of them into the set to be judged, which took up to 25 of 30 s.
2. A follower applied a reply of up to 2,000 entries without yielding, so those copies added up in one callback.
3. While a member lacked one update of a sealed round, every report and reconciliation decoded all of that round's headers again, for up to 13 of 30 s.

**Fix.** An entry sets a flag, and the next reconciliation copies once. A follower yields after 64 entries. `holds_seal` remembers one missing update, and lists the round again only once that has arrived. A positive answer still needs the full list.

**Cost.** None that was measured. The fix has not run at that size.

**Tests.** `test_entry_copies_no_pending_update_before_the_next_reconciliation`, `test_long_reply_is_applied_over_several_iterations` and `test_incomplete_seal_is_listed_again_only_after_its_missing_update_arrives`.
