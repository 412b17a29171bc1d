# The history checker excused too much (b570071, and held rounds)

**Found by** a review of the checker's exemptions, by a model that had not written them. No run is known to have broken a rule behind them.

| Check | Before | Now |
|---|---|---|
| A selected contribution needs its pass and its repeat | Neither, if its executor was convicted or, since b570071, pardoned | Only the first pass is excused |
| `not_found` for the updates of an old round | Allowed for every fully audited round beyond `retention_rounds` | Not for one that an advisory or a variation held before it was that old |
| A challenge holds its accused's rounds | Also one that the accused had left by a variation, which was a false report on 1 of 300 random ledgers | Only while it is on the roster or has substituted there |

**What stays of b570071.** A conviction ends the first audit of the key's abandoned work, because no answer could convict anybody else. A pardon
does not return that work to the lineage, so the excuse must outlast it. Work that fills a slot is struck instead, and another check requires the
referee's verdict on it. The commit's other exemption, of a pardoned key from every conviction, [was narrowed before](offences-after-pardons.md).

**Held rounds** could only hide a fault: the aggregators prune a subset of what the checker allowed. A dispute holds a round only while it is
open, and the load test excludes no data, so the checker models neither.

**Tests.** `tests/harness/test_checker_exemptions.py`.
