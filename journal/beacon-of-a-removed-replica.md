# A removed replica predicted every audit

## Problem

This was a known issue, found by reading the code. A removed replica's directory holds the beacon chain, and every renewal derives from the same seed.
Its holder knew all later draws, until the owner ran `amend beacon` and restarted each replica. `servers remove` only printed a note.

## Fix

After the removal, `servers remove` writes a new chain into the remaining replicas' directories, and posts it to each of them, signed by the owner. A replica syncs the file before it
answers, and uses it without a restart. Once a majority of the voters has answered under its own index, the command orders `ReplaceBeacon`. With fewer it fails, and says that the chain is still exposed.

The first version wrote to `keys/`, which the documented systemd unit mounts read-only, so the command could never have ended there. The file is now beside that directory.

A repeated command orders a chain only if none follows the last removal in the ledger. Otherwise it delivers that chain again, for a replica that was down. Such a replica shows
`key_missing` and cannot lead meanwhile.

| Rejected option | Reason |
|---|---|
| An encrypted seed in the order | The ledger is public and permanent, so a later leak of one replica's key would expose it |
| A replica fetches a missing chain from its peers | After `amend keys`, a replica that has not restarted still accepts the leaked peer key, and would pass the new chain to its thief |

**Cost.** The command builds a chain of a million hashes, and the order draws the non-final rounds' audits again. A proxy that ends a replica's TLS connection sees the chain.

**Tests.** `tests/integration/test_removed_replica_secrets.py` and `tests/owner/test_beacon_replacement.py`.
