# A referee that doubted itself kept a wrong volunteer waiting

**Found by** CI: `test_dependency_that_passes_the_self_test_convicts_nobody` waited 240 s for a volunteer that never exited. It failed in three of three runs on oversubscribed cores.

**Cause.** A referee whose check of references has failed executes no report ahead of its cases, because its answer would keep an equally wrong volunteer waiting. The report queue got that fact as a value,
from the referee's scheduling pass, and only a ledger entry starts a pass. On a slow machine the rounds reach their backlog bound before the check fails, so no entry follows, and the queue never learnt of it.

**A wrong guess** was a host that had missed every final round after the first, whose round 1 the wrong release matches. The failed runs had all three hosts in their latest final round.

**Fix.** The queue asks the guard whenever it decides.

**Test.** `test_referee_that_doubts_itself_on_a_silent_ledger_keeps_no_wrong_volunteer`, in virtual time.
