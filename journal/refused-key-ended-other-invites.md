# After a restore, one banned invite ended every start of `join`

**Found by** an independent test of the volunteer's client, by a model that had not written the code. `join INVITE1 INVITE2` exited before any update, although the second key had worked in the successor.

**Cause.** The successor's refusal of the first key was an error, and an error cancels all invites. A revoked key that had not followed yet did the same.

**Fix.** Such a refusal ends only its invite, with the outcome `refused`. With a single invite it stays an error. Any invite that enrolls now saves the options,
and the participant that saves the weights deletes those of the runs that it has left. Both had depended on the first invite.

**Cost.** A new value of `outcome`. A key that is reinstated meanwhile works again from the next start.

**Tests.** `tests/client/test_refused_keys.py`.
