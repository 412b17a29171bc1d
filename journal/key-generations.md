# A restored run directory brought a leaked peer key back

**Found by** an independent test of users' procedures, by a model that had not written the code. A sweep of the other commands found the last three rows.
The first three were reproduced on real processes.

| Command, from a directory older than a rotation | Result | Fix |
|---|---|---|
| `amend keys` | Its `peers.pem` lacked an added referee, so nodes fell back to the leaked key in that referee's order | Nodes take a key from an order only if it has their own generation |
| `amend add-referee` | It succeeded, and the new referee accepted the leaked keys | Replicas refuse the order, and the command copies no key of another generation |
| `amend beacon`, or any other step that deploys `nodes/` | All nodes returned to the old keys | A node records its generation in its data directory, and does not start with a lower one |
| `amend keys` | It deployed other nodes' replaced server keys, and did not revoke certificates issued after the backup | It replaces all, and revokes by generation |

**Cause.** Nothing told which of two sets of keys was later. The [earlier fix](leftovers-of-earlier-runs-and-backups.md) replaced only the keys that the directory knew.

**Fix.** `amend keys` writes a generation into each certificate, as an alternative name that other verifiers ignore. It is the time in milliseconds, or the
previous one plus 1 if that is higher. The transition is unchanged.

| Rejected | Why |
|---|---|
| `amend keys` asks the ledger for the referees | A rotation must work offline, and while the cluster is down |
| A counter | A restored directory repeats its values |

**Wrong guess.** My first reproduction passed: the leaked copy refused the nodes, whose certificates were new. Those are public, and with them it became ready.

**The other commands.** `amend timing`, `schedule` and `audit-policy` apply the `run.toml` that is there, as documented. `hand-over`, `remove-referee` and
`submit --sign-again` read the ledger's orders. These were only read.

**Cost.** The owner's clock matters after a restore: a rotation is refused until that clock has passed the lost one's generation. If that one was wrongly far ahead,
the client's error names it, and `amend keys --after-generation` exceeds it, so no volunteer has to act. A rotation by release 0.2.0 has no generation until it is repeated.
Nodes whose data is restored too cannot know of a rotation.

**No fix exists** for volunteers that have seen a lost generation from the future. The other computer has no trace of it, so it issues the certificates that it would also have issued
before that rotation. In that order of events they are the leaked ones, which a volunteer must refuse. Only a correct clock on every volunteer could reject the future generation, and none is required.

A refusal to rotate while the clock is ahead of the replicas' was rejected: a rotation must work offline, and a replica's wrong clock must not keep a leaked key valid.

**Tests.** `tests/owner/test_key_generations.py` and `test_certificate_revocation.py`.
