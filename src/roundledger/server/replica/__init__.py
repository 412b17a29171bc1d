"""The replica: the replicated log, the ledger state machine and the leader's driver."""
