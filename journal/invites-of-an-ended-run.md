# `invite` signed useless invites for a run that had ended

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** After a hand-over, `invite` on the old directory succeeded. Its invites could never train, because the successor inherits only keys that were enrolled.

**Cause.** The command never asked. It was first left so, because it must work offline.

**Fix.** The reply to its exchange of counts says whether the run is complete, and whether it was handed over. Both are irreversible, so one replica's word suffices without a read barrier.
`hand-over` also leaves `owner/handed-over`, which counts only if no replica answers, as once the old nodes are stopped.

| Run | `host` | `both` | `auditor` |
|---|---|---|---|
| Complete | Refused | Signed, with a note | Signed |
| Complete and handed over | Refused | Refused | Signed |

Refusing every invite would be wrong: a complete run still takes challenges of its final rounds, and the manual does that with a default invite and `audit --round`.
After a hand-over, the owner far more likely meant the successor. Between the order and the last round's finality nothing is refused, because a key that enrolls then is still inherited.

**Limit.** Without a replica, nothing tells the command that a run is merely complete, or that another copy of the directory has handed it over. It then signs, as it must offline.

**Test.** `tests/owner/test_ended_run_invites.py`.

**Cost.** A script that invites auditors of a run after its hand-over needs `--role auditor`.
