# A header of a lost history convicted its honest signer

**Found by** the model that [fixed the faults of volunteers after a restore](volunteers-after-restore.md), which left it as an expected failure.

**Symptom.** Training is deterministic, so after a restore a slot can recur with the same base and other exclusions. Its result then
differs. Anybody who had read the lost header could upload it again: it was accepted as a fake, or proved an equivocation. Without
any attacker, an aggregator kept a late header of a round that had not opened, and the owner then excluded data.

**Cause.** The exclusions are an input of a slot, and no signature covered them. The upload named them, but anybody could remove that field.

**Fix.** In a round with exclusions, the signature of a header or a pass also covers their digest, which follows its 64 bytes.

- Aggregators refuse a header that does not name its round's exclusions. They and the leader check again at admission.
- Two headers conflict only if they name the same exclusions. A kept header with outdated ones gives way, or it would hide a real pair.
- Replicas refuse a pass or a challenge that names other exclusions than the accepted header. Otherwise an executor could sign its
  lost header again, replay its auditor's lost answer, and get that auditor convicted.

Stored signatures name nothing, so no stored entry changes its effect, and this needs no revision.

| Option | Outcome |
|---|---|
| An optional field of `Slot` | Tried: msgspec encodes the defaults of positional records, so every stored signature would break |
| Signing the digest without sending it | Each offline proof would need it from elsewhere, and a signature's validity would depend on the ledger's state |
| Accepting unnamed headers for the sake of 0.2.0 | A header of a lost history without exclusions names nothing either |
| Naming the empty list too | No volunteer or verifier of 0.2.0 could work in any run |

**Cost.** Once a run has an exclusion, its volunteers need 0.3.0: replicas refuse earlier ones with that message. Earlier verifiers cannot
decode proofs about its later rounds. Each header and pass there is 32 bytes longer. Other runs keep their bytes.

**Mistakes of the first version.**

- An independent test of the operator's tools, by a model that had not written the code, found that servers of 0.2.0 refused every update of an upgraded
  volunteer, so no release worked on both sides of the upgrade. A host now signs as before while its duties carry the list of exclusions, as only
  theirs do, and signs its open slots again when that changes.
- That test and one of the clients found that nothing told the owner about earlier volunteers. The first upgrade step and `data exclude` do.
- An independent test of the core found that a restore of the replicas alone convicted hosts, because aggregators keep the lost uploads. The signed digest
  ended that. But only uploads were checked: an aggregator that started after the round had opened reported the lost headers from its disk, and the leader
  accepted them. The check is now part of the admission that both apply.

**What remains.** An independent test of the rules found that a second header convicts nobody if 0.2.0 accepted the first, without a digest, in a round with
exclusions. That header has no effect. The attempt was to let any two different headers conflict in a round that had opened by the revision. The next
independent test then convicted an honest host: upgrade, exclude, return to the backup of 0.2.0, upgrade again, and upload a public header of the lost history.
The attempt is undone. A header without a digest says nothing about its data, so a cheater's pair has the same bytes as such an honest one.
A referee cannot tell them apart either, because the lost exclusions are unknown. The expected failure at first signed the accepted header with a digest, which 0.2.0 cannot do; that is corrected.

**Tests.** `test_header_of_a_lost_history_is_neither_a_fake_nor_an_equivocation` in `tests/client/test_restores.py`,
`tests/replica/test_signed_exclusions.py`, and the tests about exclusions and the revision in `tests/aggregator/test_evidence.py`.
