# A removed referee's certificate could not be revoked

**Found by** an independent test of the operator's tools, by a model that had not written the code.

**Symptom.** After `amend remove-referee` of a leaked referee, `amend keys` refused its name. The owner's commands kept accepting its server certificate,
which is valid for every node of its machine.

**Cause.** The command took the node's host from `urls.toml`, where the removal deletes it.

**Fix.** It accepts every name in `peers.pem`.

**Test.** `test_certificate_of_a_removed_referee_can_be_revoked`.
