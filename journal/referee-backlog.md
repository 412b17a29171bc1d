# A long backlog blocked the referee's event loop

**Found by** a model that checked whether the backlog is bounded, after plug-in runs had finalized slowly under load. Whether this caused that is unknown.

The backlog has a bound:

| Cases | Bound |
|---|---|
| Audits | 64 at a time |
| Struck contributions | They hold finality, so the history bound limits them |
| Disputes | Two per auditor |
| Equivocations | 64 per key, and the slots of non-final rounds. They hold finality too |
| Rechecks | 64 at a time. They have the lowest priority, so a saturated referee delays them |
| Fakes that a repair found | The lost updates |

**Symptom.** Every waiting case sorted all waiting slots, whenever the ledger or the queue changed. One change took 0.02 s of CPU time with 300 cases, 1.3 s with 2,400 and 4.8 s with 4,800
(one run each, on a simulated node). Convicting 150 keys with 16 non-final rounds gives 2,400.

**Fix.** The cases share one sort per change, which takes 0.009 s with 2,400.

**Test.** `test_ledger_entry_ranks_each_waiting_slot_once` in `tests/referee/test_priorities.py`.
