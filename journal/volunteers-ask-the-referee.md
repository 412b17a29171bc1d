# A volunteer asks the referee about a mismatch

**Problem.** One host and two auditors of a plug-in's run could make every audited final contribution a fake. Each honest `join` and `audit` then failed its
check of references and exited. [The owner can end that](confirming-a-referee.md), but nothing told the owner, and every volunteer had to be started again by hand.
The regression case on real processes still showed both commands exiting.

[The ledger cannot tell](final-fakes-as-references.md) this from a wrong installation, and that still holds. The wrong guess was that the volunteer must therefore exit.
It only must not sign.

| Option | Result |
|---|---|
| Wait for ever on any mismatch | Rejected. A wrong installation, the common case, would never get its error |
| Start if the referee has the same result | Rejected before. A wrong referee would admit wrong volunteers, whose work is then its reference |
| Report the reference, and watch status for `program_mismatch` | Rejected. A wrong installation would always wait for the whole timeout |
| **Report the reference, and read the referee's finding in the reply** | Chosen |

If the referee reproduces the reference, the volunteer exits as before, one execution later. So it does if no referee answers within eight round lengths. Otherwise it enrolls,
signs nothing, and repeats its check at doubling intervals. The report becomes a suspect case, so a referee with any true reference convicts without the owner, and any other
shows `program_mismatch`, which names `confirm-referee`.

A referee with a waiting case executes no further report, so a second volunteer would have timed out. The reply therefore also says that such a case exists.
An unrelated case can make a wrong installation enroll and wait, until its next check.

**Result.** The case passes unchanged on real processes, in 39 s. `tests/client/test_mismatch_reports.py` follows two volunteers from the report to their first header.
