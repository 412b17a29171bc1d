# `/v1/evidence` had no answer for some rollbacks

**Found by** an independent test of suspected bugs on real processes, by a model that had not written the code.

**How it showed.** A rollback that a [presumption](presumed-fakes.md) had caused gave 404, although the dashboard links each rollback to its evidence. The page of the earlier conviction requests that evidence too.

**Cause.** The endpoint knew only verdicts, equivocations and variations. A related run's verdict was missing as well.

**Fix.** For those entries the summary has no `header`, and `presumed_count` for a presumption. The page names the cause. Returning the presumed headers was not done: the entry holds only their ids, and finding them
after finality would read the log from its start for an anonymous request.

**Tests.** `test_each_rollback_has_its_evidence` in `tests/referee/test_incidents.py`, and `check_evidence_of_a_presumption` in Chromium.
