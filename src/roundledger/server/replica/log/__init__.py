"""The replicated log: consensus on a disk and a transport. It knows nothing of the ledger."""
