# Two leads that showed no bug

Both came from independent tests, by models that had not written the code.

**Signing offline after a restore of `owner/` alone.** On real processes, `owner/` was restored from before two invites, a `pause` and a rotation. With all nodes stopped
and no saved order number, it signed `revoke` of the later invite, `amend keys`, `amend add-referee` and `resume`. Plain `submit` applied each file, rounds became final
again, and `--sign-again` refused the first rotation. A related sequence [did fail](age-of-restored-rotations.md).

**Forged `.lost` files in an export.** Each delta of an export was replaced by a marker in turn. Replay either failed, or derived every round and named each verdict that
it skipped (`test_a_forged_marker_hides_no_round_and_no_verdict_silently`). The command then exits with 0 and prints "Not checked: the referee's verdict on host H in round R,
because the export lacks its abandoned base". Another status would also fail the [genuine export](export-after-group-loss.md), which has the same bytes.
