# The history checker excused cases without checking their conditions

**Found by** a review of the changed checks, by a model that had not written the code. Each exemption had been added when a seed or a feature met it.

| Exemption | What the checker now demands | Test with a doctored history |
|---|---|---|
| A presumed fake needs no audit and no referee | A check takes at least 1/20 of a round. The referee's queue exceeded a round length, or a lost game requires the same recomputation. By the end of a seed, each presumed fake with a pass is judged | `tests/audits/test_presumptions.py` |
| A final audit's task was checked only for its reason | Only a reveal draws its auditor, whose operator has not executed or passed the slot, and who is not barred, on probation or pardoned for that round. Only that key gets the task, and only its pass counts | `tests/audits/test_final_audits.py` |
| `queued` had no bound | No endpoint answers it for over 60 s without serving a transfer | `tests/harness/test_checker_orders.py` |
| With `archive_sums`, a rolled-back round may lack its updates | The node that denied them serves the sum. Every seed with that setting and a rollback is replayed, where one in five was | `tests/harness/test_checker_sums.py` |
| A fault that spans a move, or two that overlap, were no outage | Each interval is judged by the nodes that are down in it, and by the placements that the calls allow for it | `tests/harness/test_checker_outages.py` |

Two exemptions already had their exact conditions, and only lacked a test:

- A winner's check ends at a conviction that follows its challenge, because any later pardon covers that challenge. `tests/harness/test_checker_exemptions.py`.
- A disproved pass excuses a key only from an ancestor's pardoned verdict, as the formats state. `tests/ledger/test_lost_probation.py` has both directions.

The simulator also accepted any refusal of a version 1 amendment by its text. It now requires a weaker policy and a round that is not final.

**What stays unchecked.** No client sees the referee's speed, so a load test checks only that presumed work is struck. The simulator gives the checker the longest execution that a referee has measured,
and counts one lane, so it would miss a presumption by several lanes whose queue is only somewhat too short. The checker does not repeat the weighted draw of a final audit.
A first idea was a separate rule for the presumption that avoids a stall. It is unnecessary: such a stall exceeds one round length, so the queue does too.

**Result.** No product bug. 213 new seeds passed with `--check-history`, 78 of them with wrong values and 30 with incidents, of which 16 had a presumption.
