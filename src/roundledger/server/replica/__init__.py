"""The replica: the replicated log, the ledger state machine and the leader's driver.

`node` assembles the packages `log`, `state`, `leader` and `api`, and binds every endpoint.
`cluster`, `peer_api` and `liveness` connect them to the other replicas.
"""
