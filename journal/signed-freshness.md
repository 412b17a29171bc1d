# What verification may claim

## Problem

An independent check of the first release found six ways to a false "valid":

| Input | Result |
|---|---|
| Anybody's weights, tagged non-final, with the public manifest | `load_checkpoint` with the owner's key loaded them |
| A directory with a false model card and a garbage `certificate.proof` | `verify` passed |
| Two headers signed by a new key, with an enrollment made from a used invite | "Participant 7 signed two different headers" |
| A cache that ignores `no-store` | Exit status 0, "newer advisories checked" |
| A fork with a higher `as_of` | The advisory in the file disappeared |
| An older certificate in an export | `replay` hid the advisory in the export's own ledger |

In each, a statement rested on bytes that nobody had signed for that purpose.

## Freshness

| Option | Why not |
|---|---|
| Signed timestamps | Readers' clocks are not trusted, and any validity period hides an advisory for that long |
| Ask a majority of the replicas directly | Without signatures, a mirror names itself as every replica |
| A nonce inside `Finalization` | The record is frozen, and certificates could no longer be cached |
| **A separate `Attestation` of nonce, commit index and finalization** | Chosen |

The receiving replica passes a read barrier, and the others sign once they have applied that index. One
barrier suffices because replicas do not lie. A request costs a signature and a verification per replica;
plain certificates stay cached. `fetch` falls back to the plain certificate and says so, since a mirror
with the right bytes is still useful. `verify --url` exits with 5.

A fork is noticed when it contradicts a field that cannot change: the checkpoint, an advisory, a key
replacement, a withdrawal, or the chain digest at an equal index. A fork that only has other later entries
passes `verify`. `export` notices that too, because it hashes the chain through the earlier certificate
before it stores any entry.

## Whose key

A used invite can sign any number of enrollments; only the ledger knows which came first. A Merkle root of
enrolled keys in the certificate would prove it, but not for released runs. A cosigned `ConvictionNotice`
works for both versions, and also proves the conviction.

A true proof of the first release is byte for byte like a forged one. Rejecting them all would make released
files unreadable. They still verify, as a statement about a key that accuses no participant, and `--url`
fetches the notice. So the forged file of the check is still "valid" for a version 1 manifest, with that statement.

## Model cards

`verify` formats the card again and compares, ignoring white space. A digest of the card in the metadata
would not help, because a forger can replace both. So the card may hold only signed facts, which is why the
losses are in the attestation, and the card of a file without one must never change.

## Ancestors

Copying an ancestor's advisories into the successor's ledger needs somebody to do it, and silence would then
look like a clean record. Readers therefore ask each ancestor's replicas themselves. A run id authenticates the
manifest, so addresses need no trust. The price: once an ancestor's servers are gone, `verify --url` needs
`--skip-ancestors`, and `fetch` spends 2 s on the attempt.

## Passes that stop standing

A certificate must subtract the final contributions whose auditors were convicted later. Counting by
(executor, auditor) in the state would take 360,000 counters for 600 hosts and 36 million for 6,000. Each
replica instead scans its stored rounds in the background after a conviction, and keeps only the voided
contributions. Certificates wait for the scan. Lists of rounds do not, because hosts read them during a rollback.
The record's layout is unchanged, so released runs get the fix; replay of version 1 accepts the old counts too,
and reports the true one. The scan is linear in the run's length, and was not timed on a long run.

## Withdrawals

`Finalization` cannot gain a field, but it already carried owner-signed orders for key replacements.
Withdrawals travel there. A verifier of the first release rejects such a certificate, which is the safe failure.
