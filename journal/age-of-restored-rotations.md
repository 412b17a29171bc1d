# `submit --sign-again` replaced a newer key by an older one

**Found** as a lead by an independent test, by a model that had not written the code, and reproduced with the commands and a running cluster.

**Symptom.** A rotation was signed offline with a copy of `owner/`, and never submitted. A backup followed, and then a second rotation, which was submitted.
After a restore of `owner/`, `--sign-again` of the first file activated its key and beacon chain, which the second rotation had replaced as leaked.

**Cause.** A secret that was signed with possibly restored counters [counted as newer than every order](signing-orders-again.md) in the ledger at the next contact.
That rule dates from consecutive order numbers. The backup held the mark, so the secret became the newest again at each restore.

**Fix.** The rule is gone, because numbers now come from the clock. The mark remains for one purpose: if such a file seems older than an order that its
directory does not know, a wrong clock may be the reason. The command then refuses the whole file instead of skipping its beacon.

**Cost.** After that refusal, the owner repeats `amend keys`.

**Test.** `test_rotation_of_a_copied_directory_replaces_no_later_secret` in `tests/cli/test_order_outcomes.py`.
