# The dashboard misreported incidents

**Found by** an independent test of the dashboard in Chromium, by a model that had not written the code.

| Symptom | Cause | Fix |
|---|---|---|
| A pardon erased the conviction from every page | No script read `pardons` | One function reads the incidents for all pages, and marks pardoned convictions |
| A table in use kept a struck fake after the rollback | Holding rows ignored the epoch | Tables and graphs carry the run and epoch, and are held only within one |
| Fewer audits than `join` reports | The page counts the passes that count for the lineage, and said "Passed" | The column and a note say what is counted. Both numbers were right |
| The latest checkpoint offered a command that fails | The card ignored withdrawals | It names both reasons |
| A page beyond the end said that the list is empty | No check of the offset | An error names the offset and the length |
| A participant's earlier pages moved | The address was relative to the newest round | It names the last round |

An equivocation is now "two different headers", and `#/disputes/0` has a plain message.

**Tests.** `tests/integration/test_dashboard_incidents.py`.

**Cost.** A table moves under the pointer when a rollback happens.
