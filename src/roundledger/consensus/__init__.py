"""The replicated log: Raft with a rejoin rule for old and empty disks. No I/O."""
