# A hand-over from an earlier round ignores later challenges

**Found by** an independent test of the operator's tools, by a model that had not written the code, in one run on real processes.

`hand-over --round N` succeeded while a challenge of a later final round was open. The accused host inherited an invite, and was convicted 14 s later.
It was not seen to enroll in the successor.

**Open for lack of time**, with no attempt and no test.
