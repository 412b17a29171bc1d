"""The replica: the replicated log, the ledger state machine and the leader's driver.

`node` assembles these parts and binds every endpoint:

    The log         replicated_log, log_store, log_reader, read_barrier
    The state       applier, snapshots, event_logger
    Final rounds    history, final_rounds, shared_cache
    Other replicas  cluster, peer_api, liveness
    Leading         leader runs planner, which uses clock, reports and pending_headers
    Participants    duties, duty_versions, writes
    Readers         status, reads, browsing, summaries, certificates, feed
"""
