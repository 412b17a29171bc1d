# `submit --sign-again` replaced a newer key by an older one

**Found** as a lead by an independent test, by a model that had not written the code, and reproduced with the commands and a running cluster.

**Symptom.** A rotation was signed offline with a copy of `owner/`, and never submitted. A backup followed, and then a second rotation, which was submitted.
After a restore of `owner/`, `--sign-again` of the first file activated its key and beacon chain, which the second rotation had replaced as leaked.

**Cause.** A secret that was signed with possibly restored counters [counted as newer than every order](signing-orders-again.md) in the ledger at the next contact.
That rule dates from consecutive order numbers. The backup held the mark, so the secret became the newest again at each restore.

**Fix.** The rule is gone, because numbers now come from the clock. `owner/` records the first number of every secret. If a file seems older than an order that
has no such record, the command refuses the whole file instead of skipping its beacon.

**What failed.** The first version recorded only the secrets that were signed again. An independent test of it restored `owner/` from before such a signing. The older
beacon then seemed newer, so the leaked chain stayed active (`test_beacon_is_skipped_only_for_one_that_is_known_to_be_newer`).

**Cost.** After that refusal, the owner repeats `amend keys`.

**Test.** `test_rotation_of_a_copied_directory_replaces_no_later_secret` in `tests/cli/test_order_outcomes.py`.
