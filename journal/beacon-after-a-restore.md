# A restored run drew from published beacon values

**Found by** reading, by a model that had not written the code.

**Symptom.** If every node was restored from a backup, the run used the chain's next value. The lost history may have revealed it, so whoever had read that
ledger could predict samples, auditors and repeats for as many rounds as were lost.

**Cause.** A restored disk equals that of a run that was merely stopped, so no node knows how far the chain is public.

## Fix, for version 2

The leader treats every start of a replica as a possible restore. Before its next draw, it logs `renew_beacon`, which commits to a new chain. The chain's
seed is a hash of the owner's secret seed and of a public nonce, so any later leader can compute it. The nonce follows from the random number in the latest `Rejoin`,
which no two histories share.

- The entry reveals the old chain's secrets of the non-final rounds. Replay therefore still checks every draw, unlike after `amend beacon`.
- The first start renews too, because the directory that `init` writes is a backup. So does `amend beacon`, whose order may be submitted again after a restore.
- A derived chain has about 1,024 values, because a million hashes would block the leader. The leader also renews at its end.
- An earlier release cannot decode the entry. While a peer reports one, the first renewal is postponed and the old chain draws. For a peer that has never
  answered, draws wait about 5 s.

| Rejected option | Why |
|---|---|
| Skip ahead after every stop of all nodes | No distance is enough for every backup, and the chain is finite |
| Skip once a volunteer presents a later value | Volunteers do not read the ledger's entries, and colluders would present nothing |
| Mix in a secret that only the leader's memory holds | Its successor could not reveal it |
| Renew only after a majority has restarted | It saves few entries, and the rule would depend on the quorums of suspended replicas |

The first version asked an exhausted chain for values beyond its end, and so stopped the run for good. `test_exhausted_chain_is_renewed` showed that.
It also renewed before every other entry, even with no draw due. In `tests/integration/test_fake_independence.py`, where the leader crashes at each new command, one run
then had 300 crash points instead of 174. A renewal now only replaces a planned draw, which gave 234 (one run each).

**Cost.** At most one entry per start of a replica, which `export` and `replay` of earlier builds cannot read, and a new layout of the state. If all replicas are
upgraded first, the run waits with `ledger_unreadable` until the aggregators and referees are too. Replay now shows that
the draws follow a chain to which the leader had committed, not the owner, so a lying leader could try many chains. That objection had kept this bug open. But servers are
trusted not to lie, and one that does gains more by telling its colluders the secrets, which replay never showed.

## Why replay cannot tie the chain to the owner

A later review asked for that. The requirement is that two histories from one disk image draw differently, so something that differs between them must
enter the secret. Without the owner online, that value comes from a replica, and whoever chooses it can try many.

| Option | Why not |
|---|---|
| A verifiable random function of the owner's key and the nonce | Replay could check the derivation, but the leader holds that key and chooses the nonce, so it tries nonces instead of chains |
| Followers derive the commitment again before they cosign | The same |
| A nonce from a majority of the replicas | The last to answer chooses it, unless a commit-and-reveal protocol precedes every draw after a start |
| Renew only after a declared restore, which continues as a successor | A snapshot of whole machines declares nothing. That trades a fault that happens for one that the model excludes |
| The owner signs each renewal | Every restart of a replica would wait for the owner |

With the owner's own chain, a lying leader would lose nothing: it holds the seed, and can tell its colluders which slots draw a partner. The limit is
therefore stated in the promises, and `replay` prints it for every ledger with a renewal.

## Version 1 stays open

Its transition draws from the revealed values, and release 0.1.0 must replay it. There, only an owner's order changes the chain, and a leader can only
reveal further values, without knowing how many are public. An order that was signed in advance would be in the backup too. The restore
procedure therefore keeps `amend beacon` for these runs.

## Tests

`tests/audits/test_revealed_secrets.py` restores a whole simulated cluster. Its three version 2 cases fail without the fix, and that of version 1 is expected to fail.
It replaces a scripted ledger, which had no replica that could start. See also `tests/audits/test_renewals.py` and `tests/replica/test_beacon_renewal.py`.

On real processes, a run of the previous build was upgraded machine by machine, backed up soon after final round 96, and restored. The two histories had 129 and 128
reveals and shared 97, and replay left no draw of either unchecked.
