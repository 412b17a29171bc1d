# A hand-over ended the unredeemed invites of earlier releases

This was a known issue, found by reading the code.

**Symptom.** A successor refused an invite that release 0.3.0 or earlier had issued for its parent.

**Cause.** Such an invite names an index and no run, so it was verified only for the run in which its key enrolls. The owner cannot sign it again, because only its holder has its key.

**Fix.** Its signature may also be for the manifest's parent. That alone would readmit every banned key, and anybody who has seen a redeemed invite. So `hand-over` adds `barred_indexes` to the inheritance,
with the revoked indexes that nobody has redeemed. A replica logs such an invite only if that list exists, and if neither it nor the inherited keys have the index. A successor of an earlier release has no list, and admits none.
The list is written only if the owner's count of such invites exceeds the enrolled ones, so other runs keep their bytes. A volunteer follows the hand-over as with an invite that has an id.

The ledger's transition cannot see for which run a signature is, so the replicas check the list, as they check a link's expiry. `replay` and the Node.js verifier check only the signature.

| Limit | Reason |
|---|---|
| A restore admits none | A lost entry may have enrolled the invite, or revoked it |
| A second hand-over ends it | A proof file has one manifest, which names only the parent |

**Cost.** In a successor, the enrollment of an invite without an id takes one more signature check. A volunteer with such an invite makes one more read at its start.

**Tests.** `test_only_an_unredeemed_invite_outlasts_a_hand_over` and `test_ancestors_unredeemed_invite_of_an_earlier_release_is_valid`.
