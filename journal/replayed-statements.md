# Replayed challenges and equivocations

**Found by** independent tests of the ledger's rules and of recorded histories, by models that had not written the code.

**Symptoms.** A reader without a key copied a pardoned key's false challenge from the ledger and posted it again. The key was
convicted again and lost its accepted work. A replayed equivocation of a pardoned key added 465 to 721 rejected entries in 15 s.

**Cause.** A challenge has no nonce, and no rule refused one that a verdict had settled. The leader logged an aggregator's
`equivocation` without checking it. It also kept one proof per executor and dropped pardoned proofs only afterwards, so an
old proof could displace a new one.

**Fix.** `server/replica/request_checks.py` is the one place for what replicas refuse to log. The receiving replica and the
leader both call it: with only the leader's check, the client would get `unavailable` and retry for good.

- A pardoned key cannot challenge a round that opened before its pardon. It could not audit those rounds before either.
- A challenge of a slot whose result varied is answered as settled. No advisory closes such a slot, so each replay cost the
  referee two trials.
- An equivocation that would convict nobody is not logged, and displaces no other proof.
- Aggregators and the leader refuse a header that the referee has proved false. An independent review of this fix found that a reader could
  upload a pardoned substitute's struck fake again, once that key was appointed for the same slot: the key was convicted again. Only
  a host's own slot had been barred. Not appointing the key would stall a small run. An [unchecked fake on an abandoned
  base](replayed-abandoned-headers.md) was fixed later.

These are not rules of the transition, because stored ledgers contain such entries. Remembering each settled challenge
instead would miss one that was logged but rejected.

**Cost.** After its pardon, a key needs a new invite to challenge an older round.

**Tests.** `tests/replica/test_request_checks.py`.
