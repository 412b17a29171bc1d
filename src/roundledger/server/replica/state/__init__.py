"""What a replica derives from the log: the ledger state, its snapshots and the final rounds."""
