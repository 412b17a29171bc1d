# One member uploads each object after an outage of the archive

**Problem.** A round's members upload in a rotating order, and each waits 15 s per earlier member. After an outage every wait had expired, so several members uploaded the same objects.

**Decision.** The wait starts again when the outage ends, and whenever a member finds an object that the round's first member has just uploaded. The bucket itself shows the progress, so members exchange no message and hold no lease.
A duplicate is harmless, which makes a timer enough.

| Simulated outage | Writes before | Objects | Duplicates now |
|---|---|---|---|
| Blocks, two seeds | 4,214 and 4,736 | 4,023 and 4,022 | 0 |
| Sums, two seeds | 204 and 242 | 93 | 0, also in four more seeds |

**Wrong guess.** At first only progress on earlier rounds counted, so that a round which its first member lacks cannot wait forever. But a member retries failed rounds last. Progress on any round that was open before the outage ended now counts.

**Left open.** Copies of states and of the ledger only get the delay by rank.
