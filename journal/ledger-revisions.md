# Changing the rules of a running ledger

## Problem

These fixes change what an entry does: [hidden false passes](hidden-false-passes.md), [offences without a
conviction](offences-after-pardons.md), [certificate counts](certificate-counts.md) and the [start of an amended
schedule](schedule-amendment-start.md). A ledger of release 0.2.0 must still replay to the same checkpoints and certificates.

## Decision

A `revision` entry activates all of them at once. The state collects their facts from the first entry on, and only their use
is gated. Before any change, 9 random ledgers with pardons, exclusions, amendments and advisories were recorded with the
released code. `tests/compatibility/test_released_version2_transition.py` compares each entry's effects and the certificate after it.

| Question | Answer | Reason |
|---|---|---|
| When is it logged? | In any term that finds it inactive, once every unsuspended replica reports the leader's layout of the state | Release 0.2.0 exits at an unknown command, at every start |
| In version 1? | Never | Release 0.1.0 must still replay such a run. The one rule that matters there [changes only certificates](hidden-false-passes.md) |
| Certificates | It advances `as_of` | One `as_of` must not have two certificates |
| New facts about final contributions | Only for rounds that become final under the revision | `FinalSlot` then follows from the round's record alone. Replay would otherwise need the revision at each entry that names one |
| A later revision | A decoding error | Rejecting it would silently apply other rules than the run |

A new manifest version was rejected: it would leave every existing run with the bugs.

## Cost

Release 0.2.0 cannot open or replay a version 2 ledger after that entry. At the upgrade, each replica applies its whole log
again and writes `history-3`.

## Tests

`tests/replica/test_revision.py` covers the activation. `tests/audits/test_revision.py` runs each rule with and without the
revision, and compares the history checker with the transition on random ledgers that are revised at the start or midway.

On 7 of 100 further ledgers, that comparison showed a fault of the checker: it applied a `variation` to one header and to any base,
where the documented rule takes every header of the slot, and strikes only on the current base. All of 120 agree now.
