# Verdicts of ancestors and successors

## Problem

Two colluders finalized fakes, the run was handed over, and an auditor then proved one fake in the parent. With release 0.3.0,
once the parent's servers had stopped, `fetch --fully-verified` of the successor exited with 0 and printed "100%". Both convicted keys
kept contributing to the successor. An advisory existed only on the servers of its own run, and nothing crossed in the other direction:
a false pass that the successor proved left that key's passes standing in the parent.

## Decision

Each run serves one cosigned `VerdictNotice`. The leader polls its ancestors and its successor once a second, and logs a notice only if it
changes the state. The owner's closing statement is logged the same way. Certificates carry each ancestor's status.

| Question | Answer | Reason |
|---|---|---|
| One statement, or a certificate and conviction notices? | One | "Retired" must describe the same state as the advisories. Two requests can straddle a verdict |
| What identifies a key across runs? | Its index, invite id and invite key | The holder of an inherited invite can enroll another public key. An index alone is not enough: a complete parent still enrolls auditors, whose indexes the successor assigns to others |
| A stranger's parent (`init --from`) | Advisories and withdrawals only | Its replicas could name any key, and all keys are public |
| Which URLs does a replica contact? | Only those in a manifest or order that its own owner signed | A stranger's manifest could otherwise direct requests into the servers' network. Earlier ancestors arrive through the nearer one's certificate |
| Loops | A verdict keeps the id of its origin | Otherwise each run would import the other's import, and undo the owner's pardon |
| Pardons | That of a conviction from before the parent was complete and handed over is inherited; that of a later conviction holds only in its own run | The first plan skipped every pardoned verdict. An automatic probation can follow a conviction within one poll, so the successor's result would have depended on timing. The second plan inherited the pardons from before the parent was complete. The successor then banned a key that the owner had pardoned between the last round and the hand-over, and one whose probation the completion itself had started |
| A key that has not enrolled yet | Convicted at its enrollment | A refused enrollment could not be pardoned |
| The parent is down or retired when the successor proves a false pass | The status counts that key in `false_passer_count`, and `--fully-verified` refuses | Nobody can recount the parent's passes, so its 100% is no longer known to be true |
| Leaked replica keys | A notice with fewer key replacements than an earlier one is rejected | Replaced keys could otherwise convict honest keys or close the ancestor |
| `retire` | One step, refused while anything is open | A first step that only closes challenges never gives a moment after which no referee can still find a fake |

## Where the certificate holds the status

`Finalization` is a signed array, so it cannot gain an element without changing the bytes of stored certificates.

| Option | Result |
|---|---|
| A trailing field with `omit_defaults` | Wrong guess: msgspec 0.23 encodes every element of an array-like struct |
| An advisory for "round 0" | Every reader would refuse at once, but the fact hides in a number, and withdrawals and closings have no such form |
| A separate cosigned statement | Checkpoints, exports and proofs would each need another record and another freshness check |
| **The last element becomes a named record once there is a status** | Chosen. The attestation, the stored files and replay cover it unchanged. Other runs keep their bytes, and an earlier release fails to decode it instead of missing an advisory |

## Limits

A logged status of an ancestor that is not closed can be old, so readers still ask that ancestor. A run of version 1 answers polls and can
be retired, but logs nothing. A closing statement gives only an upper bound of the unaudited contributions for a round before its last.

## Tests

`tests/ledger/test_related_runs.py`, `tests/replica/test_related_runs.py`, and the simulator's feature `related_runs`, in which a scripted
parent proves fakes during the faults. In its first 24 seeds, 9 convicted a key that way, and none failed.

## Reports from before a pardon

Anybody can keep a cosigned report and submit it later. One from before a pardon banned the pardoned key in a successor, if it arrived
before the parent's current report or closing statement; the independent check reproduced that after a hand-over and after a restore.
A verdict is imported once, so the newer report lifted nothing.

| Option | Result |
|---|---|
| Let a newer report lift the conviction | Not built. The key's work would already have been struck |
| **Answer `unavailable` to a submitted report with verdicts until the ledger has its parent's status** | Chosen. Volunteers repeat it at their next renewal |

If the parent never answers and has no closing statement, its later convictions therefore do not reach the successor. `fetch` then fails for the unchecked ancestor.
