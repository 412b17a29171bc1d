# Other runs' keys convicted honest keys

## Problem

Independent tests on real processes, by models that had not written the code, showed two ways to ban an honest key with the keys of two of three
replicas of another run. The first was a known issue.

| Keys of | Report | Result |
|---|---|---|
| A run that a restore drill had created, and that never started | It names the live run in `earlier_run_ids` | The live run convicts the key |
| A retired parent, whose closing statement the successor had logged | An invented verdict and advisory | The key is banned, and `fetch` of the successor fails for good |

## Cause

The transition takes a descendant's ancestry from a notice that only the descendant's replicas sign. It never reads the closing statements when it judges a report.

## Fix

Stored ledgers must replay as before, so the transition stays. Replicas refuse more (`ledger/related_runs/authority.py`):

- A client can submit only an ancestor's report. The leader fetches a descendant's from the URLs of the hand-over order, as it already did.
- A closed ancestor's report adds nothing, unless its logged closing statement says `restored`.
- The leader copies the closing statements of earlier ancestors from a nearer one. The status in a report says only "closed", not why.

| Rejected option | Reason |
|---|---|
| Accept the submitted report of a direct child once the run is handed over | A drill that was restored from a backup is a direct child too. Its verdict would reach the real successor through the parent. So would one that a retired successor's keys sign |
| A chain of manifests up to the successor that the hand-over names | The order names URLs, and precedes the successor's manifest |

The cost is that a run which cannot reach its successor's URLs gets no verdicts from it. No client of the project submitted those on purpose.

## Open: the keys of a restored run

Volunteers keep the replicas' signed list of verdicts, so that a restore loses none. Such a list has the same form as one that a thief signs with the lost
machines' keys. A verdict for a false header has no proof that another ledger could check without the lost round's weights.

| Option | Reason against |
|---|---|
| Refuse records at log indexes that the closing statement covers | The thief chooses a later index |
| Accept reports only for some time after the restore | A volunteer that returns later would no longer deliver a real conviction or advisory |
| Require the submitter's signature | Any volunteer can work with the thief |

**Tests.** `tests/replica/test_report_authority.py`. One expected failure there shows the open case.
