# `restore` lost the orders after its newest ledger

**Found by** the project's own list of known issues. An independent test of the operator's tools, by a model that had not written the code, showed the second symptom.

**Symptom.** A revocation, withdrawal or amendment after the last backup was gone, although the run directory from which it was issued had survived.
If the revoked key had enrolled after the backup, repeating `revoke INDEX` in the new run exited with 0 and barred nobody: the key returned under another index.

**Cause.** Only the ledger held applied orders. And the new run inherits the count of indexes, below which `revoke` took any index for an unredeemed invite of an early release.

**Fix.** Each command saves those orders in `owner/applied-orders/` once they are confirmed. `restore` applies the ones after its ledger's end to the recovered state, with the ledger's own
function, and names each revoked index that this state lacks. In a restored run, `revoke` accepts only an index that is enrolled or inherited.

**Not saved.** A pause, a resumption and an end are decisions about the lost run. A pardon, a removal and a change of servers rest on lost entries or on files.

**No fix exists** for the rest of what follows the newest source:

| Lost | Why |
|---|---|
| A final round of which no certificate and no weights survived | The bytes are gone. Two histories, with and without that round, leave the same sources |
| An enrollment, so that its invite and its share of a link's quota are free again | Only the ledger and that volunteer knew it. A new key with the same invite equals one that never had a predecessor. A volunteer's report could list spent invites, but signed records take no new field, and nobody has to return |
| A run that is alive, but that answers neither the owner nor writes to an archive that the owner reads | It equals a lost one. `restore` does refuse if the archive grows while it runs |

**Cost.** One small file in `owner/` for each such order.

**Tests.** `test_orders_after_the_last_backup_are_taken_from_the_owner_directory` and `test_restored_run_refuses_to_revoke_an_index_that_it_has_not_inherited`.
`test_invite_of_a_lost_enrollment_is_not_free_again` in `tests/owner/test_restore_limits.py` is expected to fail.
