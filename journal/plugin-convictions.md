# A plug-in can convict an honest host

**Found by** reading the documents against promise P7. It was not reproduced anew.

| Trigger | What the ledger holds |
|---|---|
| A dependency of another release differs on rare inputs, or the host's hardware is faulty | A signed header that the referee's executions all contradict |
| A random result comes out alike in all nine of the referee's executions, and otherwise on the host | The same |
| Two machines with one key get different results for a slot that does not vary on the referee | Two signed headers for one slot |

**No rule removes these.** In each row, a cheater can sign exactly the same bytes, and nothing else about a volunteer's machine is
observable. A rule that acquits the honest host acquits that cheater, which breaks P4. Only the rate can fall:

- More confirmations make the second row rarer, by half each (`plugin_confirmations`).
- For the third row, the referee [tries the slot first](equivocation-on-a-varying-slot.md), and acquits if it sees the result vary.
- For the first row, volunteers re-execute a final contribution before they enroll. One match must pass, or
  [colluders could lock them out](final-fakes-as-references.md).

The remedy is the owner's pardon. `tests/referee/test_wrong_result_limits.py` has the first row as an expected failure.
