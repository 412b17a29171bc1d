# What a pardon covers

## Problem

The executable specification models neither pardons nor coverage. Reading the ledger against the design
found these faults there. A test that failed before its fix confirmed each.

| Fault | Decision | Rejected |
|---|---|---|
| A round became final on a pardoned auditor's new pass, which certificates do not count. Replicas recount only after a conviction or a restart, so they could disagree | The key audits only rounds that open after its pardon | The time of each pass in the final record, which is positional |
| A pardoned offence hid a later false pass, so older final passes stayed verified | A false pass outranks the key's other convictions | |
| An old equivocation convicted again once its first header was accepted | None convicts in a round that had opened by the pardon. A fake there still does | Barring the key from such rounds, which may need it as a substitute |
| A fraud proof against a pardoned key's abandoned fake convicted nobody, so nothing ended its audit | Such a verdict needs a re-execution | Dropping audits from before the pardon, which misses later headers of the same rounds |
| A round waited for good for `min_contributions` from hosts that were pardoned or had varying slots | Their struck slots count, so such a round can seal with fewer updates | Refilling the slot, which anybody could do with the old signed fake |
| The referee's check of a struck slot counted as coverage for the leader but not for finality, which stalled a sampled run | A struck contribution covers nothing, unless it varied | Counting it for both, which ends when its round becomes final |
