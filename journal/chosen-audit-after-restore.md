# An audit of choice after a restore convicted its honest auditor

**Found** by an independent test of clients, by a model that had not written the code. A script called
`Participant.audit_contribution` before and after a restore that lost an exclusion, or that the owner followed with one. The
second call challenged a correct update, and its key was convicted.

**Cause.** A participant asks for a round's exclusions only once, and learns of a restore from its polls or from a position that
went back. This one sent no poll, and the restored ledger had outgrown its position.

**Fix.** Each such audit confirms the exclusions with two replicas again, after it has read the header. If a restore falls between
those reads, the replicas refuse the challenge, because the header [names other exclusions](signed-exclusions.md). Every other path that
signs a result starts with a poll.

**Cost.** Two small reads per call.

**Test.** `tests/client/test_chosen_audits.py`.
