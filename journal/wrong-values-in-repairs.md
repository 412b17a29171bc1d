# One wrong value in a repair stopped the referee

**Found by** the simulator: seed 32001096 with `--feature wrong_message`.

**Symptom.** The `round_number` of a `ReexecuteRequest` changed from 1 to 9 in the referee's memory. Finality then waited until the seed timed out.

**Cause.** The request had no checksum. The referee executed the wrong slot, and two things followed.

- It answered `invalid`. An aggregator takes that for a fake, and never asks for a final update again.
- It proposed a verdict on the changed header. The leader answers `unavailable` to a wrong signature, because its own copy of the key
  may be the wrong value. The referee retried without end, and held the lock that every conviction needs.

**Fix.** The request has a checksum. Reading the same path for the same two mistakes gave four more changes:

| Trigger | Before | Now |
|---|---|---|
| One wrong execution in a repair | `invalid` | A second execution decides |
| Weights or data damaged during the execution | `invalid`, as for every `VerificationError` | `unavailable` |
| A referee that fails its self-test | `invalid` for every correct header | `unavailable`. An update that it reproduces is still returned |
| A header or claim that changes between its verification and the proposal | Retries without end | After a refusal the referee verifies the signatures, and restarts if one is wrong |

Verifying the header's signature instead of a checksum would miss `stripe_weights` and `stripe_index`, and both led to `invalid` too.
The aggregators' proposals need no change: each attempt verifies its headers again.

**Cost.** A request for a lost fake takes two executions instead of one.

**Tests.** Five in `tests/referee/test_repaired_updates.py`, one for each trigger.
