# The live upgrade passed without checking its history

**Found by** a review of the changed checks, by a model that had not written the code.

**Symptom.** `experiments/live_upgrade.py` stopped its load at the upgrade, and its scenario had lost the leavers, the joiners and the late equivocator.
It would have passed with lost slots, a final fake or a wrong conviction.

**Cause.** The earlier release directed the load, and 0.4.0 refused the clients of 0.3.0. The load of 0.4.0 cannot finish either, because its observer cannot read revision 3.

**Fix.** In `experiments/upgrade_load.py`, this release directs, records and checks, and the honest participants run in worker processes of the earlier release.
At the upgrade, every second one restarts on this release with its key. The scenario has its three groups again.

**What failed first.** The earlier workers refused a plan with newer settings, so they get the scenario as its file states it. The earlier release's cheater scripts apply the ledger
and ended at revision 3, so the cheaters run on this release throughout. Real volunteers read no entries.

**Result.** From 0.4.0, with five replicas and one open dispute: an outage of 11.6 s, no violation, 0 of 1,153 due slots lost, no final fake, exactly the three cheaters convicted,
and 22 rounds re-executed. It was not run again from a release before 0.4.0, whose load still ends at the upgrade.
