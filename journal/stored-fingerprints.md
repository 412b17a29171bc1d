# Hashes of excluded documents on the aggregators

## Problem

The ledger names an exclusion by chunks of 4 or 8 KiB. A successor's dataset can hold the same document among other text, so
only a hash of the document itself finds it. Those hashes lived in `owner/` alone. With an `owner/` from a backup, or on a second
computer, `hand-over` printed a note and the successor trained on the document again.

## Options

| Option | Result |
|---|---|
| Public hashes in the order | Rejected earlier: a short document can be guessed from its hash |
| Only the document's byte offsets in the order | Not built. Anybody can hash the bytes until `data remove`, and nobody afterwards |
| Encrypted hashes in the order | Not built. It is the least code, and atomic with the exclusion. But every node keeps all orders in its state and hashes that state at each check. A hash takes about 340 bytes, and a takedown list can name 100,000 documents, most of them absent: 34 MB. Exports would also keep the ciphertext for good |
| Encrypted records on the replicas, beside the log | Not built. The invite count was kept so, and was lost when every replica was replaced in turn |
| **Encrypted records on the group of stripe 0, copied between its members** | Chosen |

## Design

- A record is sealed with a key and a nonce that derive from the owner's seed. Sealing it again gives the same digest, so
  uploads are idempotent, and the owner can tell which records it lacks without storing their digests.
- The upload follows the order, so an unavailable aggregator never delays an exclusion. The command fails if no majority stores the
  record, and repeating it completes the upload. The aggregators thus hold only applied exclusions, and `data discard` cannot be undone by a download.
- An order file carries its records, because the directory that submits it may have no key.
- Members compare their lists every 10 s, but only once the run has an exclusion.

## Limits

Without the owner's key, `init --from` can still recognize only whole chunks, and says so. Records of 0.3.0 reach the aggregators with the
next `data remove` or repeated `data exclude`. The simulator has no takedowns, so only tests on real processes cover these records.
