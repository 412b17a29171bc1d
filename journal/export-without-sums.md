# `export` took an outage of the archive for a missing sum

**Found by** an independent test of clients, by a model that had not written the code.

**Symptom.** One member was down while the others pruned, and returned during an outage of the archive. `export` exited with 0 without the round's sum, and `replay` failed at a missed fake.

**Cause.** That member's `not_found` for the sum outweighed the others' `unavailable`.

**Fix.** A member's `not_found` counts only if it has no updates either, as after pruning by release 0.2.0. Otherwise `export` retries, and then reports the outage.
Requiring every member's answer was rejected, because one stopped member would fail each export of such a run.

**Cost.** One more request per round that 0.2.0 pruned and member.

**Test.** `test_outage_of_the_archive_is_not_exported_as_a_missing_sum`.
