# The dashboard hid a presumption's recomputation, and failed on its finding

**Found by** CI, in `test_dashboard_stays_usable_and_true_during_a_run`, and again in three of six runs on oversubscribed cores. There an execution takes much of a round,
so the game convicts first, and the referee then [presumes](presumed-fakes.md) the struck work false.

| Symptom | Cause | Fix |
|---|---|---|
| The verdict's page said "rounds 3 to 12 summed again", although hosts then recomputed rounds 4 to 12 | The page adds later rollbacks whose evidence names the offender. A presumption has no header | It also adds a presumption that starts in a round that the verdict abandoned |
| The page of a round with such work did not render | Its table of findings lacked `presumed_false` | The finding reads "presumed fake" |

A presumption names contribution ids, which a replica cannot map to keys once the round is final. With two offenders in the same rounds, both pages therefore list it. That is true of the rounds in either case.

**Tests.** `check_presumption_after_a_conviction`. The live test expected "proved fake" for the struck contribution, which a slow referee rightly does not log. It now expects the text of the ledger's own finding.
