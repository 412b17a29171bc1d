"""Makes the disk and the archive hold what the ledger names."""
